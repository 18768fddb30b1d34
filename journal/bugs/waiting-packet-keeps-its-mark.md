# A packet that waited for ARP keeps an EF mark that its circuit has not bought

Bug GD21. Fixed. Effect: routing.

**Found by** an independent test of the guards, GD21.

**How it showed.** The first packets to ten new hosts kept DSCP 46 on a circuit with no share for it.

**Cause.** A packet that waits for ARP keeps no verdict, and is not judged again.

**Fix.** A waiting packet keeps its policer's verdict, for its own DSCP and for its tunnel's.

**Test.** `WaitedPacket.HasTheMarkThatItsPolicerLeftIt`, and `tests/interop/test_waiting_packet_keeps_its_mark.py`.

**Cost.** A new field, which the last release skips.
