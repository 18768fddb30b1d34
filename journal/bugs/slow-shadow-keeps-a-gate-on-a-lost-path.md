# A slow shadow keeps a gate on a lost path until BFD falls

Bug C7. Fixed. Effect: routing.

**Found by** the simulator.

**How it showed.** Seed 7305939 of the ordeal `claims`. Journals to the shadow took 377 ms, the customer was called protected, and its gate lost its uplink. The handover to the standby took 1.6 s, and BFD fell.

**Cause.** An owner stops only when its last segments have left, and those wait up to 250 ms for the shadow. The first tries were called off after 25, 50 and 100 ms, and each was followed by a pause four times as long.

**Fix.** A handover that leaves a lost switch behind has from its first try the longest time that it could reach before, which is that of a promotion.

**Test.** `tests/sim/lost_uplink_test.cc`: `LostUplinkAndSlowShadow`. It replaces a replay of the seed, which stopped reaching this fault when placement changed.

**Cost.** In such a handover, frames of the customer's other switches can be held for up to 400 ms at once. BFD that allows less than the shadow's delay can still fall.
