# Just after a recovery's restore, running customers are listed as `starting` at epoch 0

Bug PF2. Open. Effect: status.

**Found by** an independent check of the promises, PF2.

**How it showed.** The controller had lost its disk. A client that listed the customers during `perch restore` got that answer in two runs of three.

**Cause,** by reading. The leader answers before the nodes have reported on the restored customers (`controller/api/views.cc`).

**Until it is fixed.** After a restore, ask again for a customer whose epoch is 0.

**Test.** `tests/interop/test_restore_shows_customers_as_starting.py`. It is a race, so the test often passes. No fix has been tried.
