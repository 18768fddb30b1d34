# A route that an ASBR has withdrawn is used for 110 s, if one border has lost that ASBR

Bug QC3. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** Packets leave under the withdrawn label for 110 s, though the VPN has a shorter route that works. The ASBR may have given that label to another VPN. `perch show routes` calls the path the best and only one.

**Trigger.** The ASBR's connection to one border ends without a NOTIFICATION. Its session to the other stays up, and it withdraws a route there. A reflector without `border` did the same, in one run.

**Cause,** as read. `Border::is_covered()` in `border/border_losses.cc` says no for a peer of both borders, even if this border is in step with that very peer. So the first border's stale copy outvotes the other's withdrawal.

**Until it is fixed.** Mend a session between an ASBR and a border as soon as the status has `border_peer_down`. The stale routes go by themselves within 120 s.

**Test.** `tests/interop/test_withdrawn_route_stays_if_one_border_lost_the_asbr.py`.
