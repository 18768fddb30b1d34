# A restore gives a customer two owners, if its gate is newer than the backup and cut off

Bug KN35. Fixed. Effect: isolation.

**Found by** a reading of the project's own records, KN35.

**How it showed.** In the simulator, a customer moved to I/O nodes that were added after the backup, and those were cut off with both its hosts. After a restore, or a start from an old disk, two gates spoke for it.
With scripted nodes, an era also did not wait for the fifth unknown I/O node that one host named.

**Cause.** [An era](../eras.md#limits) waits only for I/O nodes that something names, and the host whose word began it [may name only four](witness-names-too-few.md).

**Fix.** The leader tells every node the roster of I/O nodes. Each keeps it in `node.notes`, and repeats it to each new leader. A leader that is blank or still gathering tells none, lest it erase what it has yet to learn.
So any one node that has heard of the new I/O node is enough, even after a restart. The node that began the era may name any number, but in only one report, so that one round of fences still ends a wait that it has invented.

If every node that heard of it is cut off too, or installed anew, the controllers have the same state and input as if it had never been added. Only the operator can tell those apart.

**Test.** `tests/sim/unlisted_gate_test.cc`: `GetsNoRivalThoughAllItsTermIsCutOff`. `tests/controller/forged_numbers_test.cc`: `AnEraWaitsForTheFifthIoNodeThatEtcdHasLost`. `Notes` in `tests/node/controller_link_test.cc`.

**Cost.** One list to each node when an I/O node starts, and one file and a thread on each. A stolen key can make a needless era wait for up to 1,024 invented nodes, where it was four.
