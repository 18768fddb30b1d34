# Just after a recovery's restore, running customers were listed as `starting` at epoch 0

Bug PF2. Fixed. Effect: status.

**Found by** an independent check of the promises, PF2.

**How it showed.** The controller had lost its disk. A client that listed the customers during `perch restore` got that answer in two runs of three.

**Cause.** A restore takes each customer's term from its gate, and the leader answered before the members had reported on it.

**Fix.** Until they do, the customer is `unknown`, at the epoch of that term (`controller/api/views.cc`).

**Test.** `tests/interop/test_restore_shows_customers_as_starting.py`.

**Cost.** In that moment, the epoch that is shown lacks a promotion within the term.
