# A simulated run with borders could not be replayed from its seed

Bug G570. Fixed. Effect: tests.

**Found by** playing the same seeds in two processes. 30 without borders gave the same digests, and all 15 with borders gave others.

**How it showed.** Seed 609 with two builds carried 3,730 packets in one process and 5,019 in the other. So each `scripts/test` played some 200 runs that nobody had
seen before, and a failure among them need not have come back.

**Cause.** The leader makes the borders' password with OpenSSL's generator. The test that runs repeat had no borders. How the password comes to change a run was not traced.

**Fix.** The simulator links a `security::new_token()` that draws from the site's seed. The product is unchanged.

**Test.** `tests/sim/test_simulate.py`: `test_a_seed_with_borders_gives_the_same_run_in_every_process`, which fails without the fix.

**What is left.** Of 46 seeds with borders that were then played twice, 642 still has two digests. A time stamp differs by a nanosecond, and the logs are the same.
The cause was not found. Our guess is a message whose size depends on the seed of a hash table.
