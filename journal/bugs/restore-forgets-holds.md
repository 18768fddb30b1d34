# A restore forgot the labels and route targets that were held for deleted customers

Bug U1. Fixed. Effect: isolation.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** A customer was deleted, a backup was taken, and all disks were lost. Right after the restore, 24 s
after the deletion, another name could have that customer's address and label, and so [its
packets](heir-of-an-address.md).

**Cause.** What is held was only in etcd.

**Fix.** A backup lists it, and a restore to a blank site holds it again for the whole time. There is room for 256 kB,
which is a few thousand customers deleted within 300 s. For those beyond, see [H2](holds-of-lost-customers.md).

**Test.** `tests/controller/shared_targets_test.cc`: `CoverACustomerThatWasDeletedBeforeTheBackup`

**Cost.** Backups have a new field. These holds start again however old the backup is.
