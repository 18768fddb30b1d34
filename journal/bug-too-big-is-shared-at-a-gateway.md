# One customer's long packets use up an Internet gateway's too-big messages, and other customers' long packets vanish unanswered

Bug GD16. Open. Effect: routing.

**Found by** an independent test of the guards, GD16.

**How it showed.** While one customer sent thousands of long packets a second, another was told of under half of its 40.

**Cause.** ICMP errors are shared out by circuit, and all of a gateway's customers come by its core circuit.

**Until it is fixed.** Give customers with Internet access no larger `mtu` than the gateway's.

**Test.** `tests/interop/test_too_big_is_shared_at_a_gateway.py`. No fix has been tried.
