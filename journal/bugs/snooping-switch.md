# Behind a switch that snoops MLD, IPv6 hosts get no router and no lease, and cannot resolve their gateway

Bug PB5. Fixed. Effect: routing.

**Found by** an independent test of other routers' faults, PB5.

**How it showed.** Behind a switch that snoops MLD, a host had no IPv6 router and no lease after 20 s.

**Cause.** A sandbox sends no MLD reports.

**Fix.** A sandbox answers MLD queries of both versions with its solicited-node groups, all routers and all DHCP agents. It also reports them unasked when it starts and when a circuit changes. A new gate needs no report, as it is behind the same port of the switch.

**Test.** `MulticastGroups.AreReportedWhenTheyChangeAndWhenASwitchAsks`, and `tests/interop/test_snooping_switch.py`.

**Cost.** Two or three more multicasts on each circuit with IPv6 at a start or a change.
