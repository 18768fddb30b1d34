# A solo that a host's key registers while an era gathers is kept, and can later be given its customer

Bug Y3. Open.

**How it showed.** By reading [the fix of Y1](bug-lost-writes-stop-solos.md). The test shows that such a solo is still a node of the site a
minute after a restore. By reading, it is then preferred at that customer's first strike, and is sent its config with the passwords; and a
stolen host's key can open the window itself, by beginning its one era.

**Cause.** While etcd may have lost the order for a solo, any solo of a customer without strikes may join. Its record stays, and nothing
asks again whether it was ordered.

**Tried.** No fix has been tried yet. The fix of Y1 stays, as without it every loss of writes stops quarantined customers, while this needs
a stolen key and then a real crash. Such solos should be forgotten when the era has gathered, unless a term names them. Also by reading, a race
is left in that fix: the solos of a customer with strikes are refused until its term is known again, and the first orders after that can
leave them out.

**Test.** Expected to fail: `tests/controller/lost_solos_test.cc`, `OneThatNobodyOrderedIsForgottenOnceTheSiteIsRestored`.

**Until it is fixed.** After a new era, look in `perch nodes` for solos of customers that have no strike, and revoke their host's certificate.
