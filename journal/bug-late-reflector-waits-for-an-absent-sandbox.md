# Live routes are withdrawn if the only reflector is down for 80 s while one sandbox is absent

Bug KN27. Open. Effect: routing.

**Found by** a reading of the project's own records, KN27.

**How it showed.** With BIRD, on the printed config. A router lost the route of a live office. With the reflector back after a second, it did not.

**Cause.** The reflector [waits 60 s for its absent client](bug-restarted-reflector-waits-too-long.md), and sandboxes keep its routes for 115 s in all. The loss after [a short offer](bug-short-offer-outlasts-its-recovery.md) has no marked test.

**Until it is fixed.** Run two reflectors, and print their config again after deleting a customer.

**Test.** `tests/interop/test_late_reflector_waits_for_an_absent_sandbox.py`. No fix has been tried.
