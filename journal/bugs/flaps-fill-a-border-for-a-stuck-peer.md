# While a reflector does not read, one customer's flaps fill both borders' memory

Bug CR9. Fixed. Effect: routing.

**Found by** an independent search for crashes and stalls, CR9.

**How it showed.** 10,000 routes that flapped 200 times took all of both borders' memory.

**Cause.** By reading: a record has the age of its oldest prefix, so withdrawals are queued for prefixes that the stuck peer never
got.

**Fix.** Prefixes of different ages no longer share a record. A queue that is a set would have changed what a border saves.

**Test.** `OneClient.FlapsBesideASteadyRouteCostAStuckPeerNoMemory` and `tests/interop/test_flaps_fill_a_border_for_a_stuck_peer.py`.

**Cost.** Prefixes that first came in separate UPDATEs stay in separate records, which takes more memory if they later come together.
