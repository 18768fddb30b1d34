# The audit calls the status false when a customer floods past its own limit for over 6 s

Bug BH2. Fixed. Effect: tests.

**Found by** an independent run of the audit, with seed 7411. `--only flood --minutes 1.5 --seed 7412` showed it too, on an earlier build.

**How it showed.** A customer sent three times its `data_pps` for 20 s, and lost some of its numbered packets, [as it should](../../docs/isolation.md#limits). The status said `healthy`, and the audit reported `false_health`.

**Cause.** `check_health_in_gaps` convicts any 6 s of loss under that verdict. `check_shown` exempts a flooder, and this check does not.

**Fix.** The check leaves out the packets that a customer loses while its own flood is the only fault. An overloaded gate still convicts, by the flooder's packets as by the others'.
So does a flooder of whose packets none arrives, which the first fix had let pass.

**Test.** `tests/audit/test_flooders_health.py`.
