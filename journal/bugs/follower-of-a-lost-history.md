# A controller that ran through a sole-survivor step ignored the new leader, and then deposed it

Bug Z40. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** A controller was frozen or cut off while another was made the sole survivor. When it came back it
stayed `silent` for as long as the survivor had lagged. It could then take the lead with a generation of the lost era.
Changes were refused, and the site began a second era, which suspended every token.

**Cause.** The election took every read of the leader key with a lower revision than the last for an overtaken one, and
every read with the same revision for the same value. After a sole survivor, revisions go back and are used again.

**Fix.** A read counts as overtaken only if it began before the last change was seen. The value is always decoded, and
another leader at the same revision is a change. The lead is still taken only by compare-and-set.

**Test.** `tests/controller/election_test.cc`.

**Cost.** None.
