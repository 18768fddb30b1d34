# In a recovery, a neighbour that was never up kept another router's LAN from its backup

Bug XC1. Fixed. Effect: routing.

**Found by** an independent test of the fixes to last routes, XC1.

**How it showed.** A router withdrew its LAN, or was switched off, while both hosts restarted. With an idle neighbour on its circuit, or an idle multihop one anywhere, the LAN was dark for 75 s. No release had this.

**Cause.** The replacement awaited whole circuits.

**Fix.** It also names the next hops there that are settled: those found dead, and those with the MAC of a router that has sent its table. The LAN is now dark for 0.3 s and 7.8 s, as it is with no idle neighbour.

**Test.** `tests/fib/overlay_test.cc` has the gate's part, and `tests/interop/test_idle_neighbour_freezes_other_routers_routes.py` the whole.

**Cost.** An awaited router's last route is not kept if its next hop is a third party that has sent its own table. Some next hops still wait with their circuit: any beyond the first 64 settled ones, a live static one while a multihop router is awaited, and a dead router's addresses that the config does not name.
