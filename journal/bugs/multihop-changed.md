# Turning `multihop` on or off is "in effect", but the neighbour's routes stay as they were

Bug DR5. Fixed. Effect: routing.

**Found by** an independent review of the design, DR5.

**How it showed.** 20 s after `multihop` was turned on or off, the neighbour's routes were as before.

**Cause.** `Peer::configure` neither resets the session nor asks for the routes again.

**Fix.** When `multihop` becomes or ceases to be zero, the router is asked for its routes again, as for a renumbered circuit.

**Test.** `tests/bgp/multihop_change_test.cc`, and `tests/interop/test_multihop_changed.py`.

**Cost.** A router without route refresh is reset if it has routes that the change may concern.
