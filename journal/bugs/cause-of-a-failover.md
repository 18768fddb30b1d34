# A gate that loses its path to a switch and hands over is said to have "fallen silent"

Bug RC7. Fixed. Effect: status.

**Found by** an independent record of a whole site, RC7.

**How it showed.** A gate lost its path to a switch and went on reporting. The event said that it fell silent.

**Cause.** The leader went by the old gate's last report of its paths, which the handover overtakes.

**Fix.** The event waits for the new gate's report, which now says whether the old gate consented. An owner whose link is known to be lossy, and a gate that is relieved for want of orders, are no longer called silent either.

**Test.** `OnRecord.AGateThatHandsOverForItsPathsIsNotCalledSilent`, and `tests/interop/test_cause_of_a_failover.py`.

**Cost.** One more field in a gate's report. A standby of the last release does not send it, and gets the old guess.
