# An upstream's short prefix took a VPN's packets for private addresses

Bug BD14. Fixed. Effect: isolation.

**Found by** an independent test of the borders, BD14.

**How it showed.** An upstream announced 192.0.0.0/8. A spoke's packets for 192.168.1.0/24 left for the Internet or were dropped, where they had followed the hub's default route.

**Cause.** Routes within private space were filtered, and not those around it.

**Fix.** Any route from the Internet that overlaps private space is filtered, but for the default route.

**Test.** `Strangers.OnTheInternetTakeNoPrivatePacketsByAShortPrefix`, and `tests/interop/test_internet_route_around_private_space.py`.

**Cost.** 0.0.0.0/1 and 128.0.0.0/1 cannot stand in for a gateway's default route.
