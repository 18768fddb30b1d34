# Sessions that had just opened were reset when both hosts stalled for two seconds

Bug G302. Fixed. Effect: routing.

**Found by** the simulator's tests, when they were first run with `forwarding: gate`.

**How it showed.** All seven cases of `StalledHostsThatWake` lost their four sessions. The leader replaced the hosts after 1.5 s, and not 4.5 s.

**Cause.** The leader waits longer only for hosts that have a session up. It learned that number with a host's figures, once a second, or along with other news. Its last word on this customer was from before the sessions had opened.

**Fix.** A host reports at once when a customer gains its first session or loses its last.

**Test.** `tests/sim/stalled_hosts_test.cc`, with gates that forward.

**Cost.** One more report for each such change.
