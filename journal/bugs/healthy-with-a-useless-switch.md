# The site was healthy while a switch had never answered, or had not followed a move

Bug F31. Fixed. Effect: status.

**Found by** a review.

**How it showed.** Behind an EVPN leaf, a customer with static routes lost every packet: first because the leaf had no route to any I/O node, and later because its route still named the old gate.

**Cause.** A switch that had never answered was taken for one that was not set up yet. Only an old gate that was still relaying noticed a switch that had not followed, and only a drain asked it.
Once it had stopped, or had ever seen that switch flood, it took the frames for flooded copies.

**Tried.** Showing the old gate's finding in the status was argued. It misses the case that was seen, and any after that node's restart.
So was a probe whose reply goes to the sandbox's MAC, which needs 20 minutes to go round a full site.

**Fix.** A switch with a named router that has never answered is `switch_silent`, unless a gate has had an ARP or neighbour discovery reply to a sandbox through it in the last 150 s: then its routers merely ignore probes.
The first version took any unicast control frame, and an independent test found the site healthy in two more ways. A router with a static ARP entry was heard through a switch that got nothing.
And a firewall that passed only source port 4789 dropped all data, but not the sandbox's ARP, which now leaves from a flow's port too.
Each node reports up to 32 stray frames a second, and the leader passes them on. A gate that hears of strays for 2.5 s, and gets nothing from that port itself, reports `switch_not_following` and prompts the sandbox to speak to the switch (`io/underlay/bypass_watch.h`).

**Test.** `tests/interop/test_switch_faults.py`. `tests/sim/flood_lists_test.cc` holds that a switch which floods everything is not accused.

**Cost.** A site is degraded from the day that a switch is configured until a router behind it answers. A switch whose routers ignore probes can be called silent for up to a minute after its gate's restart.
`switch_not_following` has no metric of its own.
