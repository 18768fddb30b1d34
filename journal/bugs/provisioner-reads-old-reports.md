# A provisioner's token is told that a customer is `protected` by a shadow that had stopped before the request

Bug ST6. Fixed. Effect: status.

**Found by** an independent test of the store, ST6.

**How it showed.** A provisioner was told `protected` 20 ms after the shadow's host had been stopped, 15 times in 15.

**Cause.** Two predicates said who may ask. The one that decides whether a request waits for newer reports did not know that a provisioner may read.

**Fix.** One predicate for both, `may_ask` in `controller/api/front_desk.cc`.

**Test.** `Provisioner.IsNotToldOfProtectionByAShadowThatHasJustFrozen`, and `tests/interop/test_provisioner_reads_old_reports.py`.

**Cost.** A provisioner's reads wait as an operator's do: up to 0.9 s just after a node has fallen silent.
