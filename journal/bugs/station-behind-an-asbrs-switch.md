# A station on the core circuit, behind an ASBR's switch, can pass for that ASBR

Bug AB2. Limit. Effect: isolation.

**Found by** an independent test of option B.

**How it shows.** The station sends ARP with the ASBR's address and its own MAC. Its labelled frames then reach any customer whose routes that ASBR is sent.

**Why no design can help it.** A labelled frame is two MACs, a label and the customer's packet (RFC 3032), and an ASBR adds no secret to it. VXLAN adds the switch's address, and nothing about the port.
Let the station send the very bytes that the ASBR might, its MAC included. The gate is then sent the same datagram in both cases, and must take both or neither. To take neither is to have no ASBR.
So a MAC that is fixed in the config, or learned only from signed BGP segments, would stop the forged ARP and not the station, which needs none. Only the switch knows the port. RFC 4364, 13.1, likewise trusts the link.

Behind [another switch](station-behind-another-switch.md) the inputs do differ.

**Test.** Expected to fail: `test_a_station_behind_the_asbrs_switch_cannot_pass_for_it` in `tests/interop/test_asbr_isolation.py`.

**What to do.** Map only your own routers' ports to the core VNI. No customer's circuit can have it.
