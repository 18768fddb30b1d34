# BMP reports an ASBR's routes under an RD of no defined type

Bug QC7. Open. Effect: status.

**Found by** an independent tester.

**How it shows.** The ASBR announces the RD 64500:77, which `perch show routes` prints too. The collector gets `8008fbf40000004d`, whose type 0x8008 is in no RFC.

**Trigger.** The site has `bmp` and an ASBR. A reflector's routes have their own RD.

**Cause,** as read. `report_routes()` in `bgp/monitor_routes.cc` writes the RD of `rd_by_way_of()`. With the announced RD alone, two ASBRs' routes would overwrite each other at the collector.

**Until it is fixed.** Take the RD of an ASBR's route from `perch show routes`, and not from the collector.

**Test.** `tests/interop/test_bmp_has_an_rd_that_nobody_announced.py`.
