# A border that was silent sends its old table, if its reflectors take over 10 s to replace it

Bug IR1b. Open. Effect: routing.

**Found by** the work on [IR1](withdrawn-routes-as-a-border-returns.md), of which it is the remainder.

**How it shows.** A border returns from a silence, in which the other has withdrawn some routes. It keeps each sandbox waiting for 10 s, and then sends them again. They go when its reflectors have sent their tables.
A large site's tables take longer than that. So does a reflector that was away for 15 s, as its End-of-RIB then counts only 10 s after its return.
An independent test met that with BIRD in three runs of three, after a cut of only 9.5 s: the last keepalive and the reconnection made up the rest. All 200 withdrawn routes came back for 3 s. With a joined site in its place none did.
A border that loses a sandbox and a reflector, but hears its sibling throughout, does not wait at all.

**Cause.** The wait is short because the border cannot tell whether the sandbox has the other's routes.

**Considered, not tried.** Waiting until a returned reflector's End-of-RIB counts, which is 10 s more at most. Or waiting for as long as a reflector is up and still sending, and the sibling is heard. If both borders were cut off, sandboxes would then hear nothing for a minute, not even of each other.

**Until it is fixed.** Keep a majority of the controllers running, so that a border's lost standby is replaced. The routes are right again at the reflectors' End-of-RIB.

**Test.** `Woken.NorIfItsReflectorIsLate` in `tests/border/second_losses_test.cc`, and `tests/interop/test_border_returns_from_a_cut.py`.
