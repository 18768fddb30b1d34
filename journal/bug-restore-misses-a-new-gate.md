# A restore gives a customer two owners, if its gate is newer than the backup and cut off

Bug KN35. Open. Effect: isolation.

**Found by** a reading of the project's own records, KN35.

**How it showed.** In the simulator, a customer moved to I/O nodes that were added after the backup, and those were cut off with both its hosts. After a restore, or a start from an old disk, two gates spoke for it.
With scripted nodes, an era also did not wait for the fifth unknown I/O node that one host named.

**Cause.** [An era](eras.md#limits) waits only for I/O nodes that something names, and the host whose word began it [may name only four](bug-witness-names-too-few.md).

**Until it is fixed.** Take a backup after adding an I/O node. Before a restore, switch off every I/O node that the controllers cannot reach.

**Test.** `tests/sim/unlisted_gate_test.cc`: `GetsNoRivalIfNothingNamesIt`. `tests/controller/forged_numbers_test.cc`: `AnEraWaitsForTheFifthIoNodeThatEtcdHasLost`. No fix has been tried.
