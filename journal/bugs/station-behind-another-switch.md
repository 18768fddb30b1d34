# A station on the core circuit can pass for an ASBR that is behind another switch

Bug AB3. Open. Effect: isolation.

**Found by** an independent test of option B.

**How it shows.** The station sends ARP with the ASBR's address, by any of `core.switches`. Its labelled frames then reach any customer whose routes that ASBR is sent.

**Cause.** An ASBR is known by the MAC that ARP has shown, wherever that is. Unlike [behind its own switch](station-behind-an-asbrs-switch.md), the frame does differ, by its switch. But no config says which switches are the ASBR's.

**Considered, not tried.** Keeping the entry for as long as the old station answers, which the stranger beats at each sandbox's start, and which breaks an ASBR behind two switches.
Asking for each ASBR's `switches`, and holding its ARP and its frames to those, in the sandbox and at the gate. That is the likely fix. By itself it gains little: the same station can forge a tunnel from any known PE, or a gateway's ARP.

**Until it is fixed.** Map only your own routers' ports to the core VNI.

**Test.** `test_nor_can_a_station_behind_another_switch` in `tests/interop/test_asbr_isolation.py`.
