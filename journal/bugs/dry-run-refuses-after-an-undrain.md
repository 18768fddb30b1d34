# Just after an undrain, a dry run could refuse a drain that would finish

Bug Z92. Fixed. Effect: status.

**Found by** a developer.

**How it showed.** Four hosts. Two were drained and undrained. A moment later the dry run for two others, or for one of them and another, said
"no host is left to be its owner". The drain itself then finished, with every customer protected.

**Cause.** The dry run had a planner of its own, which chose one target for each seat, once. The real one also swaps owner and shadow, drops moves that have lost
their reason, and chooses again after each term. With a move under way to the only free host, only the real one found a way.

**Options.** Adding the swap to the second planner would have mended this case, and left two sets of rules. A copy of the whole leader would need a store, a network and nodes that answer.
The decisions were all in one class, which needed the leader only to log and to store.

**Fix.** `plan_moves` changes nothing but the customer that it is given. The dry run calls it on copies, takes every move to succeed, and calls it again until nothing moves.
The second planner is deleted. A blocked dry run now also gives the reasons that the drain will give.

**Test.** `tests/controller/drain_verdict_test.cc`: `IsNoRefusalWhileCopiesPartAfterAnUndrain`; `tests/controller/dry_run_test.cc`, whose 40 random cases also passed before.

**Cost.** A dry run for two hosts and an I/O node of a site with 3,000 customers took 108 ms, and 73 ms before (medians of one run each). It does not foresee faults, or the repair of a customer whose gate or owner has just ended.
