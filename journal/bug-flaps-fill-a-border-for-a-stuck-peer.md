# While a reflector does not read, one customer's flaps fill both borders' memory

Bug CR9. Open. Effect: routing.

**Found by** an independent search for crashes and stalls, CR9.

**How it showed.** 10,000 routes that flapped 200 times took all of both borders' memory.

**Cause.** By reading: a record has the age of its oldest prefix, so withdrawals are queued for prefixes that the stuck peer never
got.

**Until it is fixed.** Shut down a border's peer that has stopped reading.

**Test.** `tests/interop/test_flaps_fill_a_border_for_a_stuck_peer.py`. No fix has been tried.
