# One flipped bit on one disk of three ended a running customer

Bug TL1. Fixed. Effect: config.

**Found by** an independent test of the operator's tools and disks, TL1.

**How it showed.** A bit of a customer's key was flipped in one member's database. When that controller led, the customer was gone and the site was `healthy`.

**Cause.** A leader loads from its own member, and could not tell whether the state was whole.

**Fix.** It checks [the state's digest](damaged-key-hides-a-record.md), and gives way if that is wrong.

**Tests.** `tests/controller/damaged_state_test.cc`; `tests/interop/test_one_damaged_disk_of_three_loses_a_customer.py`.

**Cost.** Each election that this controller wins takes a second longer. Its member goes on voting, and only its log tells of the damage, until the operator empties its `data_dir`.
