# An aggregate draws traffic to a line that is drained, a backup or dead

Bug QD2, QP3. Open. Effect: routing.

**Found by** an independent tester, twice.

**How it shows.** All flows stay on a line that has `graceful_shutdown: true`. A line with only a floating static route carries them all, and the main line none. With a dead router they are lost, though the other line is sound:
still after 85 s, where the longer route alone gives way in 49 to 58 s. The stale routes keep the aggregate up beyond the hold time too.

**Trigger.** An office has a line to each of two customers. Both have `aggregates`, and export only the summary.

**Cause,** as read. `contributes()` in `routing/aggregates.cc` counts any own best route, even a last resort. `attributes_of()` in `routing/local_routes.cc` gives every aggregate the default preference and no community.

**Until it is fixed.** For an office with two lines, export the longer routes, or have its routers announce the summary.

**Test.** `tests/interop/test_aggregate_ignores_the_state_of_its_line.py` and `tests/interop/test_aggregate_hides_a_drain.py`.
