# Floating routes at two PEs flapped for ever, or never gave way to the Internet

Bug RT1, RT7. Fixed. Effect: routing.

**Found by** an independent test of routing, RT1, RT7.

**How it showed.** A router with backups at distances 210 and 220 was drained, and a third office got 599 UPDATEs in 16 s. Two offices with floating default routes of one distance never used the Internet's.

**Cause.** BGP competed with the distance of its best path. Another PE's backup could be that path, and hide the one that both backups should give way to.

**Fix.** A static route gives way if any BGP path has a lower distance. The Internet's paths compete last and apart. With one lowest distance for all, a silent router's default route would have won in place of a backup.

A copy chooses its best paths anew, and Adj-RIB-Out is computed from them. So a table from 0.2.0 logs, once, each floating route that it advertised and that now loses (src/routing/earlier_offers.h (of 0.2.1)).

**Test.** `SettlesWhenTheRouterBesideItIsDrained` in `tests/sandbox/edge_routes_test.cc`, `GivesWayToTheInternetsThoughAnotherPeHasOneToo` in `tests/routing/table_test.cc`, and tests/routing/earlier_offers_test.cc (of 0.2.1).

**Cost.** A backup beside a working router no longer wins when another PE's route beats that router's: the other PE's does, even if it is a later backup. The ledger has one more advisory field.
After a rollback, 0.2.0 may use such a backup without advertising it, until the prefix changes or is refreshed.

**Limits.** A customer with no floating default route of its own, or one of a greater distance, takes another PE's for as long as that is advertised. An office without Internet access always advertises its own.
