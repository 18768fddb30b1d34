# A dead route can outlast 120 s, if its sender is lost while it tells a peer that was cut off or is slow

Bug RW1. Open. Effect: routing.

**Found by** [the model of restarts](../rules-of-restarts.md), once it let a session end while the sender lived, or withdrawals take long. It has not been seen in a run.

**How it shows.** A peer starts its timers again whenever a session ends, so it can keep a dead route for the route's age plus the session's offer.

| the peer | the sender is lost | the route stays for up to |
| --- | --- | --- |
| returns from a cut of 60 s, in which a route died | between its OPEN and its End-of-RIB | 145 s from border B, and 170 s from a sandbox |
| reads a dead customer's withdrawals from 70 s until 105 s | before it has read them all | 145 s from border A |

**Cause.** Only a replacement makes the short offer, and only a replacement resets a peer in time for its offer.

**Tried.** Nothing was built. The same rule for every session would close it, at a price that is paid whether or not the sender is then lost. After any cut a sandbox
would offer 30 s for the life of the session, and B would send its table twice. A would reset a reflector that takes over 5 s for a customer's withdrawals, which costs it
the live routes too. A sender that kept its peer's withdrawals through a cut, as B now does through [a renewal](renewed-offer-floods-the-reflectors.md), would narrow the first case to one round trip.

**Until it is fixed.** Nothing can be done about a cut. Give each peer of a border a link that carries the largest customer's withdrawals, 15 bytes each, in 5 s.

**Test.** Expected to fail: `tests/border/budget_test.cc`: `ASlowReflectorIsRidOfDeadRoutesWhileTheOfferStillFits` and `AnOfferAfterACutFitsTheAgeOfTheRoutesThatDiedInIt`; and two cases of `tests/spec/test_model.py`.
