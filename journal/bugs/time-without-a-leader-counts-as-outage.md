# An outage that ends while no controller leads is recorded as lasting until one does

Bug ZD5. Fixed. Effect: status.

**Found by** an independent test of what operators are told, ZD5.

**How it showed.** A stall of 3 s ended just after the only controller died. That came back 25 s later, and recorded 29.3 s.

**Cause.** The next leader ended a stored outage at the time of its own first look.

**Fix.** An outage's length so far is stored while it lasts. A leader that never saw the customer down leaves it at that.

**Test.** `Incident.DoesNotCountTheTimeWithoutALeaderIfTheOutageEndedMeanwhile`, and `tests/interop/test_time_without_a_leader_counts_as_outage.py`.

**Cost.** Such a figure is a lower bound, and is missing if the outage was seen for under 2 s. An incident is rewritten about 20 times in an outage's first minute, and 60 times in its first hour.
