# Live routes are withdrawn if the only reflector is down for 80 s while one sandbox is absent

Bug KN27. Open. Effect: routing.

**Found by** a reading of the project's own records, KN27.

**How it showed.** With BIRD, on the printed config, and direct peering. A router lost the route of a live office. With the reflector back after a second, it did not.

**Cause.** The reflector [waits 60 s for its absent client](restarted-reflector-waits-too-long.md), and sandboxes keep its routes for 115 s in all.

**Why it was called a limit.** Say that the only reflector is down for D, and then passes on nothing for W, as one of its clients is absent.

1. If D + W is over 120 s, a sandbox must drop the routes. In one history a far PE keeps its route. In another it crashes as the reflector does, and is back at once without that route.
   Both answer every probe, and the reflector says nothing in either, so the sandbox cannot tell them apart. Promise 4 has it drop the route in the second, so it does in the first.
2. W cannot be zero. A reflector that does not wait sends End-of-RIB before it has its clients' tables. Every PE then drops their live routes (RFC 4724, 4.2), at each restart
   of the reflector, with no other fault. A sandbox could ignore such an End-of-RIB, but the operator's other PEs do not. So W is at least the time that the largest table takes.
3. The reflector cannot tell an absent client from a slow one, nor does its wait depend on how long it was down.

So for every W there is a D under 120 s that loses live routes. All that Perch chooses is the W that it prints. At 30 s the case above would pass, and outages of 85 s would fail
in its place, as would every table that takes over 30 s. That was not run.

**Why it is none.** A review found that step 1 fails where the far PE is a sandbox, as it is in the test. A restarted sandbox answers probes with the age of its fault
(`AreAnsweredWithTheAgeOfTheFaultForAsLongAsThatMatters` in `tests/sandbox/pe_watch_test.cc`), so the two histories differ, and the routes of a PE that has not crashed could stay.
The argument holds only for other vendors' PEs. The loss after [a short offer](short-offer-outlasts-its-recovery.md) has no marked test.

**Until it is fixed.** Run two reflectors, and print their config again after deleting a customer. Behind borders, a reflector waits for no sandbox.

**Test.** Expected to fail: `tests/interop/test_late_reflector_waits_for_an_absent_sandbox.py`.
