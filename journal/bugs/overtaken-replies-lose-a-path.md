# Replies that had been overtaken lost a sound path for seconds

Bug Z30. Fixed. Effect: routing.

**Found by** a developer.

**How it showed.** `test_vpnv6[openbgpd-moving]` failed once: an I/O node's path to the core switch was `down` from the start, and a move to that
node was refused. The logs are gone, and 120 starts on busy cores did not show it again. Two causes give that picture, and we cannot say which it was.

**Cause.** One is this bug. A probe and its retries come from one address. If their replies are held up and then overtaken, as when a queue
or a route changes, each counted as a guess. Two were enough to have the router disbelieved for 50 probes, which on a path that is `down` take 3.5 s.

The other is no bug of Perch's. A Linux switch whose ARP request for an I/O node is lost cannot answer that node for a second. The path is then
really lost, and the refusal is right. With two such replies dropped on purpose the test failed in just that way, twice of twice.

**Fix.** Wrong replies in a row to one address are one guess, since to repeat a wrong guess gains nothing. The cells with moves have their switches
resolve the I/O nodes before the site is configured, and then pass with those ARP replies dropped.

**Test.** `tests/io/reachability_test.cc`: `RepliesThatWereOvertakenLoseNoPath`.

**Cost.** A router that guesses can keep up one old guess for nothing. Replies that are overtaken twice within 50 probes still have it disbelieved.
