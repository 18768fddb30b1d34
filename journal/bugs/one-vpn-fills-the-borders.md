# One VPN with many members fills both borders, and another VPN loses a route that it had

Bug LD4. Fixed. Effect: routing.

**Found by** an independent test under load, LD4.

**How it showed.** 40 members of a VPN with 1,500 offices took borders of 16 MB to 18. Another VPN's only route was withdrawn when
it changed.

**Cause.** `Rib::subscribe` charges its memory to nobody, and a full border turns a refused change into a withdrawal.

**Fix.** A VPN's share counts its subscriptions. What peers are owed never takes the last 64th of the memory that routes have left, so a small VPN always
finds room. A VPN that has its share can still replace its routes, up to twice that share.

**Test.** `OneClient.AVpnWithManyMembersCostsNoOtherVpnARoute`, `OneClient.AVpnThatHasItsShareCanStillChangeTheRoutesThatItHas` and
`tests/interop/test_one_vpn_fills_the_borders.py`.

**Cost.** A VPN with many members reaches its share sooner. A new member is never refused the routes that are stored, so members can still take a border past
`memory_mb`, by 300 bytes for each of them and each RD of their VPN.
