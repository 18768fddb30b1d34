# A gate that loses its path to a switch and hands over is said to have "fallen silent"

Bug RC7. Open. Effect: status.

**Found by** an independent record of a whole site, RC7.

**How it showed.** A gate lost its path to a switch and went on reporting. The event said that it fell silent.

**Cause.** The leader guesses the cause from the gate's last report of its paths.

**Until it is fixed.** Look at `perch status` for the path.

**Test.** `tests/interop/test_cause_of_a_failover.py`. No fix has been tried.
