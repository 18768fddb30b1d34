# Under `forwarding: host`, an owner that stalls and is replaced loses the packets that it was sent

Bug HW1. Open. Effect: routing.

**Found by** the simulator's ordeal `long_stall` with `--forwarding host`, after [parking was removed](../hosts-take-whole-frames.md). It failed 16 seeds of 80, and then 4 of 12.

**How it shows.** A host stalls for 140 ms. A customer with fast BFD gets its shadow promoted, and the first 30 ms of packets, which the gate had sent to the owner, are lost. The default, `forwarding: gate`, sends the owner only punts.

**Cause.** The gate keeps no copy of a packet that it sends to a host, and the fence refuses what the replaced owner forwards when it wakes. 0.2.1 sent those packets to the shadow again.

**Until it is fixed.** Use `forwarding: gate`.

**Test.** `Punts.NorWhenTheOwnerCrashes` in `tests/sim/punts_test.cc` shows the same loss at a crash.
The ordeal no longer shows it, in 50 seeds, which came to light when marks became strict. Why was not traced, and the gate still keeps no copy. So `test_a_stalled_owner_loses_no_packet_where_hosts_forward` now has no mark.
