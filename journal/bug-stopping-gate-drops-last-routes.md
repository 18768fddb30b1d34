# Stopping a gate in an orderly way during a recovery blackholes the last routes, though killing it does not

Bug RC6. Open. Effect: routing.

**Found by** an independent record of a whole site, RC6.

**How it showed.** A gate got SIGTERM while its customers recovered. Those that went to a third I/O node lost every packet.

**Cause.** The planner chooses the next gate without asking which node has the last routes, and lets any pass once the gate is
leaving.

**Until it is fixed.** Stop no I/O node while its customers are `recovering`.

**Test.** `tests/interop/test_stopping_gate_drops_last_routes.py`. No fix has been tried.
