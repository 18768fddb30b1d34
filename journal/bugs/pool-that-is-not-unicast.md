# A site whose sandbox addresses were not unicast was accepted, and its backups could not be restored

Bug Z71. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** With `sandbox_addresses: 240.0.128.0/17`, a customer was never protected, `perch get config` failed, and
`perch restore` refused the backup.

**Cause.** A customer's address had to be unicast, but the pool from which controllers hand it out did not.

**Fix.** A pool that begins in 0/8, 224/4 or 240/4 is refused.

**Test.** `tests/config/document_test.cc`: `RefusesAPoolWhoseAddressesNoSandboxMayHave`.

**Cost.** A site that has such a pool must be given another.
