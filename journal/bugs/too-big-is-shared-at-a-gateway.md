# One customer's long packets use up an Internet gateway's too-big messages, and other customers' long packets vanish unanswered

Bug GD16. Fixed. Effect: routing.

**Found by** an independent test of the guards, GD16.

**How it showed.** While one customer sent thousands of long packets a second, another was told of under half of its 40.

**Cause.** ICMP errors are shared out by circuit, and all of a gateway's customers come by its core circuit.

**Fix.** Each PE has a share besides, of the gate's punts and of the sandbox's errors and echoes. State for each PE would have no bound, and one hashed bucket would leave some customers sharing with the flood for good.
So a PE takes from any of four buckets, one for each hexadecimal digit of its address, and no other PE of its /16 has all four (`fib/source_buckets.h`). That leaves at least 31 errors a second, which it shares with the PEs that are not flooding.

**Test.** `Limits.OnePeDoesNotUseUpTheAnswersOfAnother`, `Tables.PuntOnePesLongPacketDuringAnothersFlood` and `tests/interop/test_too_big_is_shared_at_a_gateway.py`.

**Cost.** 1 kB more in each gate's table for a customer. Many PEs together can draw three times as many errors and echoes from a sandbox.
