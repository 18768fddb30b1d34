# A peer's counters fell under one `discontinuity_id`

Bug CN5. Fixed. Effect: status.

**Found by** an independent test of clients and connectors, CN5.

**How it showed.** A circuit was disabled and enabled. Its peer's `resets` went from 2 to 0, and the id stayed.

**Cause.** The peer was retired and enrolled anew, but the id was the whole sandbox's, and changed only at a fault.

**Fix.** Each session has a mark of the time when it was made, which is mixed into the id. That also covers a neighbour that
is removed and rolled back, and a peer that a border forgets and meets again.

**Test.** `Configure.MarksTheCountersOfANeighbourThatComesBack` and `tests/interop/test_peer_counters_fall_unmarked.py`.

**Cost.** One advisory field in a session's state. Going back to the last release loses it, so the id may change with no
fall.
