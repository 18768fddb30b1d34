# If border B is lost again while it renews its offer, the reflectors drop its routes at once

Bug LX2b. Open. Effect: routing.

**Found by** an independent test of the fix of [LX2](bug-renewed-offer-floods-the-reflectors.md), which made it likelier.

**How it shows.** All hosts restarted, and did so again just after B had reset its sessions to offer 85 s. Of B's 2,900 live routes, BIRD kept about 400 and FRR none, for up to 13 s. 0.2.1 lost none in that test.
Both kept A's copies, so a route is lost only if A is away too, for longer than its own offer.

**Cause.** A peer deletes the routes that are still stale when the next session ends (RFC 4724, 4.2). The renewal makes all of B's stale, and they now stay so for as long as the budget takes to send them, which can be 80 s.

**Test.** Expected to fail: `tests/interop/test_border_is_lost_while_it_renews.py`.

**Until it is fixed.** Set `recovery_updates_per_s` as high as the reflectors can take, which shortens that time.
