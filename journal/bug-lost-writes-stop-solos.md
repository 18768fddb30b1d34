# A leader whose etcd had lost writes stopped both solos of a quarantined customer

Bug Y1. Open.

**How it showed.** With real processes and BIRD. A quarantined customer ran in two solos, and the controller came back
on an empty disk. Both solos were ended before any restore, and the customer lost its sessions. With scripted nodes, a
sole survivor from before the quarantine did the same.

**Cause.** [A solo that nobody has ordered](bug-bystander-is-believed.md) may not join, and the order was among the lost
writes. So the leader knew of no solo, and its orders to their hosts left them out.

**Tried.** Nothing yet.

**Test.** `tests/controller/lost_solos_test.cc`: `AreNotStoppedWhileTheSiteAwaitsItsRestore`,
`AreNotStoppedWhileTheyServeAfterASoleSurvivor`.

**Cost.** None known.

**Until it is fixed.** Expect quarantined customers to be down from the time that a controller leads on an empty or old
disk until the site is restored.
