# A host's key could keep its gate deriving keys for busy notices

Bug Z2. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In a unit test, 2,000 bundles from one host, each with a new incarnation, cost the gate 8 s of CPU. The work on
[L8](busy-site-does-not-settle.md) caused this.

**Cause.** A node keeps 64 sessions for each address. To prepare a notice for every link it pushed one out and derived another, for each link in each round.

**Fix.** A notice makes no room. A link whose session is not kept gets none. The same bundles now cost 0.44 s in all, and under 1 ms each, as every new link
still walks the 4,096 that a node may have.

**Test.** `tests/node/many_incarnations_test.cc`

**Cost.** None known.
