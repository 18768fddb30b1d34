# If border B is lost again while it renews its offer, the reflectors drop its routes at once

Bug LX2b. Open. Effect: routing.

**Found by** an independent test of the fix of [LX2](renewed-offer-floods-the-reflectors.md), which made it likelier.

**How it shows.** All hosts restarted, and did so again just after B had reset its sessions to offer 85 s. Of B's 2,900 live routes, BIRD kept about 400 and FRR none, for up to 13 s. 0.2.1 lost none in that test.
Both kept A's copies, so a route is lost only if A is away too, for longer than its own offer.

**Cause.** A peer deletes the routes that are still stale when the next session ends (RFC 4724, 4.2). The renewal makes all of B's stale, and they now stay so for as long as the budget takes to send them, which can be 80 s.

**Narrowed.** B now renews only once A has sent its own table, which a notice tells it. Before, a second loss of both could find every copy of a route stale.
Now A's are not, and A's 40 s are longer than the 30 that B would have offered without the renewal. `PacingOfBoth.ButNotBeforeAHasSentItsTable` shows that.
The first attempt had B ask for A's share until it got it. The reset then came up to half a second after both had recovered, which failed 4 of 100 seeds of the simulator's `blackout`.

**Why it is not closed.** Only an announcement makes a route fresh, and only a new session changes an offer. So one of three things must give:

| | what gives |
| --- | --- |
| send the third copy at once, as 0.2.1 did | the budget ([LX2](renewed-offer-floods-the-reflectors.md)) |
| never renew | the 85 s, and so a blackout of a minute after any earlier one |
| offer 85 s from the first session to a peer that deletes stale routes at a second loss | the 120 s, as no OPEN tells such a peer: FRR has the N bit and deletes them, and GoBGP keeps them without it |

**Test.** Expected to fail: `tests/interop/test_border_is_lost_while_it_renews.py`.

**Until it is fixed.** Set `recovery_updates_per_s` as high as the reflectors can take, which shortens that time.
