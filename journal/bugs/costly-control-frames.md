# A customer could stall its host with ARP, within the default limits

Bug F2. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** 50,000 ARP frames a second, beside a few packets for absent hosts, made steps of up to 331 ms. Four other customers had 22 promotions in 10 s. One second's allowance of jumbo TCP-MD5 segments cost 1.4 s of CPU, and of flapping BFD beside 400 neighbours 1.0 s.

**Cause.** `control_pps` counts frames, and some frames cost a hundred times as much as others. Every journalled input rebuilt the list of packets that wait for a neighbour. Every change of a BFD session walked all the peers. Length and signature were free.

**Fix.** The waiting packets are gone through only when a neighbour has resolved or been forgotten, the config has changed, or the oldest has waited its 3 s. A change of BFD touches one peer. What must cost more counts for more, before it is journalled or hashed: a frame counts once more for each 1,536 bytes, at the gate and in the sandbox, and a signed segment once more for each 512 (`config/control_weight.h`).

**Test.** `tests/interop/test_costly_packets.py`, `test_a_flood_of_arp_costs_other_customers_nothing`; `tests/sandbox/control_cost_test.cc`, `ControlCost.*`; `tests/io/control_policer_test.cc`, `AJumboFrameCountsForSeveral`. The control case of the first had failed once in six runs on two cores, when all five processes were stalled together. That alone is enough: stopping all five for 220 ms, with no flood, makes BIRD's BFD at 3 x 100 ms reset sessions, and 120 ms does not. What stalled them is not known; the control passed 8 runs of 8 on the unfixed code. The test is marked `alone`.

**Cost.** At the default `control_pps` a customer's routers together can send about 75 MB of BGP a second, or 25 MB with TCP-MD5, and the reflectors as much again. No format changes.
