# After the loss of both hosts, a few packets took a route that the peers had seen withdrawn

Bug G304. Fixed. Effect: routing.

**Found by** the simulator, with a small copy of `crash-80-no-copy.yaml` at 20,000 route changes a second.

**How it showed.** In one seed of three, two packets left for a router that had withdrawn their prefix 2.6 s before, while the customer had no host. Every peer had its whole table again by then.

**Cause.** A replacement's routes overlay the gate's last table. What it did not set again was swept when the recovery ended, which is when every peer has acknowledged End-of-RIB. The peers drop the same routes on receiving it.
And with a large table and a paced recovery, the replacement has known for a long time by then that they are gone.

**Fix.** The gate is told to sweep as soon as the peers have sent their tables, or have been given up. That is before any router is sent End-of-RIB.

**Test.** `tests/sim/lease_test.cc`: `LeasedGate.SweepsTheLastRoutesBeforeThePeersDo`.

**Cost.** None known. A reflector can still be sent End-of-RIB earlier, while another is in the middle of its table.
