# A border's peer without graceful restart is never in step if it sends an UPDATE every few seconds

Bug QP2, RA4. Open. Effect: routing.

**Found by** an independent tester, twice.

**How it shows.** Packets avoid such an ASBR, and stay on one that is being drained, though it has the best route and the status is healthy. If it is a reflector and the other reflector dies, its withdrawals reach customers' routers after 112 s.

**Trigger.** The peer has no graceful restart, and so sends no End-of-RIB. It sends some UPDATE at least every 5 s, of any VPN.

**Cause,** as read. `quiet_deadline()` in `bgp/restart_helper.cc` takes only 5 s of silence for the end of such a peer's table, and has no upper bound. So `is_in_step()` stays false: the ASBR counts as lost, and the reflector cannot outvote a dead one. It is what [RV12](reflector-without-graceful-restart.md) left.

**Until it is fixed.** Turn on graceful restart at every ASBR and reflector.

**Test.** `tests/interop/test_live_asbr_is_avoided.py` and `tests/interop/test_busy_plain_reflector_is_never_in_step.py`.
