# The lab excuses any loss while a reflector is cut off, and any loss or reset beside a lossy node

Bug KN113. Open. Effect: tests.

**Found by** a reading of [the verdict's design](a-verdict-that-can-fail.md#left-as-it-was).

**How it showed.** A doctored record passes though packets toward the backbone are lost 30 to 50 s after one reflector was cut off. So does one in which a protected customer is reset beside one lossy host.

**Cause.** The lab's reflector is also a PE and a switch, so a cut rightly loses the packets that enter there, and an excuse has no direction. A lossy node is never held to a failover.

**Tried.** [Narrowed](allowances-against-the-promises.md) for a reflector that is killed or paused, and for resets in a cut.

**Until it is fixed.** Give such a step its own limits under `expect`.

**Test.** `tests/lab/judge_test.cc`: `OneCutOffReflectorExcusesNoLossTowardTheBackboneOnceItIsOutOfUse` and `OneLossyNodeExcusesNoResetOfAProtectedCustomer`.
