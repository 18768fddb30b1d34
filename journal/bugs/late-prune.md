# A late prune deleted a customer that was created after it

Bug ST3. Fixed. Effect: config.

**Found by** an independent test of stored config, ST3.

**How it showed.** A try of `apply?prune=true` waited in a proxy, and then deleted a customer that had been acknowledged meanwhile. A late
apply brought back a pruned customer, and another enabled a border's disabled peer.

**Cause.** Receipts order changes by their subjects. A prune had only the customers that its document lists, and a border's `disable` was
filed as a customer's, though it changes the site.

**Considered.** Giving a prune the subject of a restore. A provisioner's loop of prunes would then overtake an admin's changes of the site
too.

**Fix.** `api/subjects.cc` makes a prune about every customer, and a border's `disable` and `enable` about the site. A request that it does
not list is about everything. `perch` no longer calls a prune safe to repeat, and `disable border:a` no longer finds a peer that only b has.

**Test.** The pairs with a prune in `LateRequest`, and `Ticket.OfTheSitesConfigIsOvertakenByTheDisablingOfABordersPeer`, in
`tests/controller/late_request_test.cc`; `tests/interop/test_late_change_and_prune.py`.

**Cost.** A prune that crosses any change of config needs a new ticket, which `perch` takes by itself. While controllers of both releases
run, an older leader may answer 400 to a repeat whose receipt a newer one wrote. It changes nothing.
