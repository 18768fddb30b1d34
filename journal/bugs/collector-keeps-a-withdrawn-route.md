# A BMP collector keeps a withdrawn route for as long as its connection lasts

Bug RB2. Open. Effect: status.

**Found by** an independent tester.

**How it shows.** The sandbox and the routers lose the route. The collector has it from a border that had withdrawn it before the collector connected, and is never sent a withdrawal.

**Trigger.** A route is changed and then withdrawn at one border while the other lags, so that [the first's last copy stands in](withdrawn-copy-stands-in.md). Meanwhile the collector connects, or is sent that peer's table again. The other border then withdraws it too.

**Cause,** as read. `Table::visit_received()` in `routing/received_path.cc` skips stale paths but not stand-ins. The end of a stand-in is no UPDATE, so `Monitor::on_routes()` never hears of it.

**Until it is fixed.** Check a doubtful route with `perch show routes`. A collector that connects anew is sent the present tables.

**Test.** `tests/interop/test_collector_keeps_a_withdrawn_route.py`.
