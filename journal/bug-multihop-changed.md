# Turning `multihop` on or off is "in effect", but the neighbour's routes stay as they were

Bug DR5. Open. Effect: routing.

**Found by** an independent review of the design, DR5.

**How it showed.** 20 s after `multihop` was turned on or off, the neighbour's routes were as before.

**Cause.** `Peer::configure` neither resets the session nor asks for the routes again.

**Until it is fixed.** Run `perch clear --soft-in` after such a change.

**Test.** `tests/interop/test_multihop_changed.py`. No fix has been tried.
