# A customer with 1,000 QinQ circuits has no BGP for 108 s after it loses both hosts

Bug QL1. Open. Effect: outage.

**Found by** an independent tester.

**How it shows.** The replacement starts, but no session comes up until the gate drops the last routes. At 70 s the rest of its VPN loses its routes, though its routers are alive.

**Trigger.** A customer has about 1,000 circuits with two tags, each with a neighbour. Its owner and shadow are lost. With 981 such circuits, or with one tag, the session is back within a second.

**Cause,** as read. `Publisher::take()` in `forwarding/publisher.cc` adds the awaited circuits to the overlay's first chunk, outside the chunk's room. The record is then longer than `wire::kMaxPayloadBytes`, and the gate refuses it each time.
No chunk is acknowledged, so `Outbox::send_released()` lets no segment out, not even a SYN.

**Until it is fixed.** Give one customer at most 900 circuits with two tags, and divide a larger hub among several.

**Test.** `tests/interop/test_hub_stays_down_after_losing_both_hosts.py`.
