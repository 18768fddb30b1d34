# A file of 147 kB with chains made the leader take 2.3 GB

Bug QJ3. Fixed. Effect: config.

**Found by** an independent tester.

**How it showed.** 300 neighbours each had a chain that names a policy of 1,000 terms 15 times. `perch apply --check` was rightly refused, but after 1.5 to 2.8 s of CPU in one step, and a peak of 2.3 GB.

**Cause.** The check copied every term of every chain, and judged the size of the result.

**Fix.** It copies nothing. It adds up the cost of the policies that the chains name, and reads their terms only if a host could apply that much. The limits are the same. The case now takes under 10 ms and 39 MB.

**A first try** judged the cost and then copied as before. That mended the case, but 2,500 customers who each chain two of the site's policies, in 176 kB, still held the leader for 1.8 s.

**Also looked at.** Templates give a neighbour at most two chains, which are now looked up once for each customer. YAML's aliases expand up to the weight of the largest site: 50 kB that give 1,200 customers 1,000 terms each
took 1.25 GB, and 0.5 s of the leader's thread. That file is accepted, and the memory is that of the config which it asks for, so it was left as it is.

**Cost.** None.

**Test.** `Chains.AreCountedBeforeTheyAreWrittenOut` in `tests/config/chains_test.cc`. Those beside it hold the limits where they were.
