# BFD can fall before a lossy path to a switch is given up

Bug H9. Open.

**How it showed.** In the simulator. If the other I/O nodes had lost packets to that switch 3 s earlier, a gate kept its own lossy path for about 7 s, and sessions were reset in 99 cases of 144.
With no such earlier loss, BFD at 3 x 100 ms fell first in 43 cases of 680, and at 3 x 300 ms in one.

**Cause.** A gate leaves only for a path that is clean, which a path is again only after 10 s without loss. And loss has to be seen before it can be acted on, which the first three lost BFD packets may not allow.

**Tried.** Seven settings of how much evidence is needed. Less of it [moves gates by chance](bug-shared-loss-moves-gates.md). Left to try: a standby that is only doubtful could vouch against a gate that loses half.

**Test.** Expected to fail: `tests/sim/lossy_link_test.cc`: `ToASwitchIsGivenUpBeforeBfdNoticesThoughTheOtherNodesHaveJustBeenLossy`.

**Cost.** None known.

**Until it is fixed.** Use BFD at 3 x 1,000 ms or slower where uplinks are known to degrade rather than fail.
