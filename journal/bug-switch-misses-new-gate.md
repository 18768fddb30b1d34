# A gate's move blackholes a circuit whose switch missed the announcements

Bug Q10. Open.

**How it showed.** A switch that heard nothing for 3 s around the move went on sending to the old gate, which relayed for 10 s and then
dropped. The drain called that node safe.

**Cause.** The sandbox announces itself six times in 2 s, and never again.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_brief_promises.py`:
`test_a_switch_that_missed_the_announcements_of_a_new_gate_is_told_again`.

**Until it is fixed.** Run BGP or BFD on every circuit, which teaches the switch.
