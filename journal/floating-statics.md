# Floating static routes, and BFD for them

Topic: routes. A static route has a distance, which travels over the backbone as a local preference. A new BFD session counts as up for its first 5 s.

A review found that a customer without BGP could not have a backup: a static route beat every BGP route, and ARP takes about 20 s to find a dead next hop. The options were argued, not raced.

## Distance

Within BGP, Perch compares eBGP and iBGP paths by their attributes, so a distance cannot be one more step among those: three paths could beat each other in a circle.
BGP therefore chooses first, and its best path competes with the static routes at 20 or 200, the numbers that engineers know.
That only its best path competes [proved wrong](bugs/floating-routes-flap-or-never-yield.md).

That alone fails between PEs in two ways.

- A backup has an empty AS path. Once it is advertised, the primary's PE prefers it to its own router's route, and never advertises that again.
- Two PEs that both have a backup each give way to the other, withdraw, and return, without end.

Operators of other routers mend this by policy. Here a route with a distance above 200 is advertised with a local preference of 256 less its distance, and a PE turns a low preference back into a distance.
The primary then wins on preference, and of two equal backups each stays at its own PE. Tests for both are in `tests/sandbox/edge_routes_test.cc`.

A sandbox that restarts from config has its floating routes before it has relearned BGP's, and its table overlays the gate's last one. A floating discard route, the usual anchor of an aggregate, would have dropped live traffic.
Filtering such routes during recovery would race with End-of-RIB. So they are only left out of the overlay, and published when relearning ends.

## BFD

| a route whose session has not been up yet | verdict |
| --- | --- |
| is not used | The usual choice. But adding `bfd`, and any crash with no copy, would withdraw a route that works. |
| is used until the session has been up and has failed | No timer. But after such a crash, a next hop that answers ARP and forwards nothing would be used for ever. |
| **is used for 5 s** | That covers ARP and a handshake at one packet a second, with one loss. |

After a crash those 5 s proved wrong ([G430](bugs/failed-static-route-returns-after-a-crash.md)), so the route is then relearned instead.

The verdict is on the route, not on its next hop. Otherwise `bfd` on one static route would affect a BGP session with the same router, which has not asked for it.
