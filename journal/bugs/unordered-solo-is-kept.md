# A solo that a host's key registered while an era gathered was kept, and could later be given its customer

Bug Y3. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** By reading [the fix of Y1](lost-writes-stop-solos.md). Such a solo was still a node of the site a minute
after a restore, and would have been preferred at that customer's first strike. That fix also had a race: if the era had gathered
before a serving solo called again, the first orders left it out, and its host stopped it.

**Cause.** While etcd may have lost the order for a solo, any solo of a customer without strikes may join. Nothing asked again
whether it was ordered. And only solos that had joined were ordered.

**Fix.** Once the era has gathered, the leader forgets every solo that it does not order and that holds nothing. It orders every solo
that a term names, known or not.

**Test.** `tests/controller/lost_solos_test.cc`: `OneThatNobodyOrderedIsForgottenOnceTheSiteIsRestored`,
`AreNotStoppedIfTheEraHasGatheredBeforeTheyHaveCalled`

**Cost.** None known.
