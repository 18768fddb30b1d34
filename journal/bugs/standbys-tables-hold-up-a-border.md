# Every route of a site waits for seconds while its border's gate loads other tables

Bug NT4. Fixed. Effect: drain.

**Found by** `full-site-night`, in every run that had none of the fix. [The runs](../nights-on-32-cores.md) are listed elsewhere.

**How it showed.** In a patch, all routes by way of one border stopped for 1.4 to 2.4 s, and were up to 4.4 s late. Packets were not, and the machine had idle cores.

**Wrong guesses.** The first such pause fell in a border's move, so we blamed the wait for its target. The second had no move, so we blamed the wait for a slow shadow, and then TCP's timeouts.
A log of why the border's owner did no routing showed it: 425 batches waited for the gate's table, the oldest for a second.

**Cause.** An owner's segments wait until its gate has applied their changes. A gate that was behind applied one chunk in a round, and took turns among all who had one: 20 to 140 customers, nearly all of which it was only to be the standby or next gate of.
So the border had about 40 chunks a second, however small. It needs more in the lab, probably as its gateway's MAC address is behind 16 switches.

**Fix.** The customers that a node is the gate of have a queue of their own, which goes first. While packets wait it gets the time of one full chunk in a round, which a whole window of small ones fits into, and the others get one chunk.

**Test.** `tests/io/table_receiver_test.cc`. With one queue its changes took 672 rounds, and now take at most 3. In the one run since, the latest route took 0.78 s.

**Cost.** A gate that is behind may apply two full chunks in a round.
