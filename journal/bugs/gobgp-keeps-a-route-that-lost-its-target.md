# With GoBGP as reflector, a customer that leaves a VPN stays in its former partner's table

Bug R27. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** One apply changed a customer's export target, and was called in effect. Its former partner kept its routes for good, and 5 of 5 pings still arrived. BIRD and FRR withdrew them.

**Cause.** The config that Perch printed for GoBGP filtered by route target constraint. GoBGP 3.10 drops an UPDATE that matches none of a client's targets, and does not withdraw the route that it replaces.

**Fix.** The printed config leaves `rtc` off and has an export policy, through which GoBGP does withdraw. To withdraw each route before announcing it with new targets would have interrupted the partners that stay, and missed a restart under newer config.

**Test.** `tests/interop/test_reflectors.py`: `test_a_customer_that_leaves_a_vpn_is_gone_from_it`. `test_route_target_constraint` now turns `rtc` on itself.

**Cost.** GoBGP's filters must be printed again when import targets change, as the other daemons' must, and then need a soft reset. GoBGP filters no withdrawal, so it now sends each to every sandbox. With 200 customers on shared cores, 5,000 withdrawals took it 34 s and not 13, and held up another VPN's for 14 s and not 2. A GoBGP config of the operator's own with `rtc` still has the defect.
