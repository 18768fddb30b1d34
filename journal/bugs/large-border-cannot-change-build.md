# A site of the brief's size cannot change its build live

Bug NT1, NT2. Open. Effect: drain.

**Found by** the first upgrade from 0.2.1 of a site with 2,500 customers, 75,000 sessions and 25 million routes, a rack at a time, at 500,000 packets a second. [The runs](../nights-on-32-cores.md) are listed elsewhere.

**How it showed.** The first wave moves everything among hosts of the old build, and passed. In the second, a border of 500 MB was to be copied to an upgraded host, and that never ended.
Its owner did next to no routing, and from 10 to 20 s later customers' sessions to it timed out: 112 in 100 s. Routes by that border were up to 52 s late. It was the same with 5,000 changes of route a second and with 500.

**Cause.** Two, both of [checkpoints](../checkpoints-between-builds.md).

- **NT1.** A border's checkpoint lists and hashes every page of each large table that has changed. That took 100 to 340 ms, in which enough changes come to touch those tables again, and the next is due after 0.5 ms of routing.
  The owner writes them from the first chunk of the copy on. It is 0.2.1's code, so no later build can mend it, and this build's is the same. [SM3](old-border-is-copied-for-ever.md) may be a small case of it.
- **NT2.** A customer with 30 sessions costs either host about a quarter of a millisecond for each checkpoint by the benchmark, and about twice that here. It has up to ten a second. The hosts that are upgraded first get 160 to 190 such seats each, which fills their thread.
  With the borders left alone, that wave took 85 s in place of about 15, and up to 427 customers were unprotected at times. No session was reset and no packet lost.

**What is fixed.** `perch patch --to` refuses to drain a host of a border of 64 MB or more toward another build. By proportion its checkpoints would take 45 ms. One of 100 MB, on three shared cores, took 100 to 145 ms and was never copied.
A leader of this build gives such a border no new host of another build than its owner's, so a drain is `blocked` instead. A leader of 0.2.1 does, and so may any leader while a restarted border is still small.

**Considered.** A follower that copies first and subscribes only for the handover: it would still be sent checkpoints as a shadow.
For the next release a border's checkpoint should name the pages that have changed, and a customer's the sessions that have.

**The steps need two spare hosts.** They were played with small borders on four, five and six hosts. On four, border A restarted on B's hosts, of the old build, and the next step killed both borders.
On five its shadow did, where it would be sent checkpoints. On six each went to upgraded hosts. None of the three withdrew a route. The manual now asks for the spare hosts.

**Until it is fixed.** [Restart each large border](../../docs/releases.md#large-borders), and expect slow drains. **Those steps have not been shown to do no harm.** The way back was not played. The way there was, by a lab changed for it, which did not move the customers off the borders' hosts:

| site | result |
| --- | --- |
| the full one | It was stopped in its third wave, for lack of time, before any border's restart. |
| 22 customers with small tables | Each border was back in under 2 s, and no packet was lost. Customers with both seats on a border's hosts restarted with it. |
| four full tables (66 MB), eight hosts on three busy cores; twice | No border was copied between builds. But each restart took 66 to 86 s, up to its forced End-of-RIB. 73,000 and 248,000 routes were withdrawn, one packet went by [a withdrawn route of its own customer](../admitted-failures.md#seen-before-03), and the site had not settled 30 s later. |
| the same with one build | The restarts took 70 and 75 s, and it was stopped unsettled. So those cores cannot judge the steps. |

**Test.** `tests/interop/test_upgrade_stalls_a_borders_hosts.py`, with `-k full_tables`, for NT1. NT2 needs the whole site, and has no test. The refusals are in `tests/cli/test_patch_promises.py`, and `HalfUpgraded` in `tests/controller/borders_test.cc`.
