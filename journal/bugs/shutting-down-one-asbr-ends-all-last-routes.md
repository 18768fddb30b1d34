# With no host, shutting down an unused ASBR ends the last routes by every PE

Bug QC14. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** Packets to the other ASBR stop, and so do those between the VPN's own sandboxes, both ways. That concerns every `external` customer with no host, and by reading one that is recovering too.

**Trigger.** The hosts are lost, and the backup of two ASBRs gets `shutdown: true`. `graceful_shutdown: true` stops nothing.

**Cause,** as read. `SourceFinder::add_asbr()` in `io/tables/route_sources.cc` gives an ASBR the scope of the whole VPN, though its routes are known by their next hop.

**Until it is fixed.** Shut down or remove no ASBR while an `external` customer has no host or is recovering. Use `graceful_shutdown: true` then.

**Test.** `tests/interop/test_shutting_down_one_asbr_ends_all_last_routes.py`.
