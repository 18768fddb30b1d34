# A leader whose etcd had lost writes stopped both solos of a quarantined customer

Bug Y1. Fixed. Effect: recovery.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** With real processes and BIRD. A quarantined customer ran in two solos, and the controller came back
on an empty disk. Both solos were ended before any restore, and the customer lost its sessions. With scripted nodes, a
sole survivor from before the quarantine did the same.

**Cause.** [A solo that nobody has ordered](bystander-is-believed.md) may not join, and the order was among the lost
writes. So the leader knew of no solo, and its orders to their hosts left them out.

**Fix.** While the site is blank or an era is gathering, hosts get no orders about solos, and a solo may join if its
customer has no strikes, as it is then sent nothing new. A solo that the customer's term names may always join.

**Test.** `tests/controller/lost_solos_test.cc`: `AreNotStoppedWhileTheSiteAwaitsItsRestore`,
`AreNotStoppedWhileTheyServeAfterASoleSurvivor`.

**Cost.** No new solo is started until the era has gathered. During that time a host's key can register a solo that
nobody ordered, which is [forgotten afterwards](unordered-solo-is-kept.md).
