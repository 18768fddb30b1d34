# The incident of a power cut is dated by its end if a shadow's host boots first

Bug ZD4. Fixed. Effect: status.

**Found by** an independent test of what operators are told, ZD4.

**How it showed.** All hosts and I/O nodes were off for 30 s. The incident was dated 30.1 s after the fault, and none was listed meanwhile.

**Cause.** The shadow's new process opened an incident for the lost protection, and the outage joined that one whenever it had begun.

**Fix.** An outage joins the incident of the time at which it began. A lost spare is noted only once it is known whether the customer is down.

**Test.** `Incident.OfAPowerCutIsDatedByItsStartThoughTheShadowsHostBootsFirst`, and `tests/interop/test_power_cut_is_dated_by_its_end.py`.

**Cost.** None. A leader that hears no node still lists nothing until one is back, as it may be the one that is cut off.
