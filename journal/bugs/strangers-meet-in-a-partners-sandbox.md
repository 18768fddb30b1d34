# Two strangers exchanged packets through the sandbox of a common partner

Bug GD1. Fixed. Effect: isolation.

**Found by** an independent test of the guards, GD1.

**How it showed.** A bank and a florist each shared one target with a service alone, and refused each other's routes. The service announced an aggregate, and the florist got 10 of 10 answers from the bank.

**Cause.** A packet went on from PE to PE if its route carried all the customer's targets. Tenants admit each other in pairs, so equal targets do not make one VPN.

**Fix.** A customer with `shared_targets` or `extranet_targets` sends nothing on between PEs (`forwarding/between_pes.h`). Both paths of the sandbox, the gate and traces go by that. To send on between PEs of its own tenant would be sound too, but needs each PE's tenant in the table and at the gate, and was not built.

**Test.** `Strangers.AreKeptApartIfEachSharesTheSameTargetWithTheService`, the comparison in `tests/fib`, and `tests/interop/test_strangers_meet_in_a_partners_sandbox.py`.

**Cost.** When a dual-homed prefix of such a customer fails over, packets that reach the PE that has lost it are dropped until the withdrawal reaches their sender.
