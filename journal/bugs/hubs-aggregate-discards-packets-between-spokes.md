# A hub's aggregate discards the packets between its spokes

Bug QC11. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** One spoke's packets for another are dropped as `blackhole`. Without the aggregate they reach the hub's router.

**Trigger.** No fault. The hub's router announces a default route. The hub has `aggregates: [10.0.0.0/8]`, and a spoke's route for 10.3.0.0/24.

**Cause,** as read. `Table::lookup_from_backbone()` in `routing/table.cc`, and `route_from_backbone()` in `fib/fast_path.h`, pass over the longer route as another PE's, and stop at the aggregate as the hub's own.

**Until it is fixed.** Give a hub no aggregate that covers its spokes. Have its router announce the summary or a default route.

**Test.** `tests/interop/test_hubs_aggregate_discards_packets_between_spokes.py`.
