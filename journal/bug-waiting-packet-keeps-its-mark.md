# A packet that waited for ARP keeps an EF mark that its circuit has not bought

Bug GD21. Open. Effect: routing.

**Found by** an independent test of the guards, GD21.

**How it showed.** The first packets to ten new hosts kept DSCP 46 on a circuit with no share for it.

**Cause.** A packet that waits for ARP keeps no verdict, and is not judged again.

**Until it is fixed.** Nothing need be done. It takes only the packets that wait for ARP or ND.

**Test.** `tests/interop/test_waiting_packet_keeps_its_mark.py`. No fix has been tried.
