# A provisioner's token is told that a customer is `protected` by a shadow that had stopped before the request

Bug ST6. Open. Effect: status.

**Found by** an independent test of the store, ST6.

**How it showed.** A provisioner was told `protected` 20 ms after the shadow's host had been stopped, 15 times in 15.

**Cause.** The wait for newer reports is skipped by another rule than the one that admits a provisioner's reads.

**Until it is fixed.** Ask with an operator's token.

**Test.** `tests/interop/test_provisioner_reads_old_reports.py`. No fix has been tried.
