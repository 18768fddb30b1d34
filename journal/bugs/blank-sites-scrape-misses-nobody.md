# A site that awaits its restore answers a scrape with no customers, and says that none is missing

Bug RD9. Open. Effect: status.

**Found by** an independent tester.

**How it shows.** The answer is 200, with no series of the running customers, and `perch_scrape_missing_customers 0`.

**Trigger.** The controllers start on empty disks while customers run on. Only the first admin token works then, which limits the harm.

**Cause,** as read. The two scrapes in `controller/api/routes.cc` do not pass `unless_config_is_lost()`.

**Until it is fixed.** Disregard scrapes from between the loss of the controllers' disks and the restore.

**Test.** `tests/interop/test_blank_sites_scrape_misses_nobody.py`.
