# A customer that is being served is restarted when its dead owner and the dead target of a gate's move come back

Bug B20. Open.

**How it showed.** In `scripts/audit --tour twice --seed 31018` at 063dc27b. An owner and an I/O node lost power together, and 0.2 s later a drain moved the gate to that node.
The shadow was promoted, and served for 12 s with every session. When the two machines were back, the leader made a term with the same gate and owner, which restarted all four sessions.
The test fails at d166386 too.

**Cause.** Not traced. The move's term had been committed, and named both dead nodes. Once they had restarted it was superseded, and the owner began the next with `how=restarted`. Perhaps
the leader cannot tell that the move's term never started, as a restart says nothing of what a process did before, although the old gate never left.

**Tried.** Nothing yet.

**Test.** `tests/interop/test_return_after_a_stalled_move.py`, expected to fail

**Cost.** None known.

**Until it is fixed.** The restart is graceful, and withdraws no route. Do not drain while machines are failing.
