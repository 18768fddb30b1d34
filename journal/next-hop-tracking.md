# Next-hop tracking on the customer's circuits

Topic: routes. When a next hop on a circuit counts as dead, and why the routing table acts on that and not the forwarder.

A static route [kept a dead next hop](bugs/dead-next-hop.md) for ever. A circuit is a VNI and has no carrier to lose, so the only evidence is ARP, neighbour discovery and BFD.
The options below were argued, not raced.

## Where the verdict acts

| option | verdict |
| --- | --- |
| Skip a silent next hop in the forwarder, as is done for core gateways | The least code. But a route's only next hop would still hide a shorter prefix and stay advertised, so no other PE could take over. |
| Remove and re-add static routes, as a change of config does | Does nothing for BGP's third-party next hops, and `perch show routes` could not say why a route is missing. |
| Give the path a verdict in the table | Chosen. Best path, export, copies and explanations then work as for any filtered path. |

The table keeps the set of dead next hops. A change starts one walk, which reads every entry and rewrites only the paths whose verdict is out of date.

## When a next hop is dead

It is asked every 10 s: three times directly, a second apart, and then by broadcast. It is dead after three unanswered broadcasts, and is then asked every 4 s. Any answer revives it.
When BFD with a router times out, one unanswered broadcast is enough for each address of its MAC, if [somebody else has been heard since](bugs/cut-off-sandbox-withdraws-static-routes.md).
While BFD is up, its address is alive. The first version lacked that rule, and withdrew a static route 10 s after a router with working BFD began to drop ARP.

To take the existing state `silent` for death would have been wrong in two ways.

- **A sandbox that is cut off hears nobody.** It would withdraw every static route, and the withdrawals would arrive just as the partition healed. So a broadcast counts only if some control frame came in the 3 s before it, from anyone.
  On a quiet sandbox that is the reflectors' traffic, so the verdict can take a few more requests.
- **A router can ignore ARP and still forward,** under an ARP policer or while its control plane restarts. To withdraw its whole table for that would defeat graceful restart.
  So a peer's routes through itself only become a last resort, and its session or [its BFD](bugs/stale-route-outlives-bfd.md) removes them. "Itself" goes by MAC, which covers the IPv6 next hop of an IPv4 session.

A next hop is presumed alive until shown dead. Otherwise a replacement sandbox could send End-of-RIB without its static routes.

## Which next hops are watched

Static next hops are watched from the start. A third party is watched once a packet has needed it, and for as long as a route names it.
To watch every announced one would let a peer choose how many requests we flood; this way the limits on learned neighbours apply. The price is that the first packets to a dead third party are lost.

## What it costs

One request in 10 s, where there was one in 60, for each next hop that is not a BGP peer. One lookup in a small map for each route written whose next hop is not its peer's address. Nothing for a packet.
