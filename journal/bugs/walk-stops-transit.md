# Any walk of a table dropped the packets that it passed on between PEs

Bug RT9. Fixed. Effect: routing.

**Found by** an independent test of routing, RT9.

**How it showed.** Two branches that reached each other through a head office with 900,000 routes were cut off for 1.8 s when its neighbour's import policy changed.

**Cause.** Every revisit counted as one that may end a partnership. [V25's fix](first-flush-stops-transit.md) excepted only flushes.

**Fix.** The ledger notes whether a reflector's targets, tenancy or policy have changed since the walk began. Only then, or while a reflector's routes are flushed during a revision, does no packet go on.

**Test.** `AreSentOnDuringAWalkThatEndsNoPartnership` in `tests/forwarding/strangers_test.cc`.

**Cost.** One advisory field. A walk taken over from 0.2.0 stops such packets as before, and so does any change of `vpn.import_policy` or of the import targets, as it may shut a PE out.
