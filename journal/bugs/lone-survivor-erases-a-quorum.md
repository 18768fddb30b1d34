# A sole survivor that had run alone made a working majority erase its disks

Bug A54. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** A marked controller was started alone and stopped again. The other two turned out to be sound, and
acknowledged a change. When the first came back they erased their logs and joined it. A forgotten mark did the same on a
machine that booted first after a loss of power.

**Cause.** The survivor forced a new cluster, with a later lineage, whenever no other controller answered with a disk at
that instant, even if none answered at all.

**Fix.** It waits until a majority of the controllers answer, itself included, and the others of them have no disk. The
rest are then too few to acknowledge anything. A forgotten mark still takes effect if that comes about later, through a
lost disk beside a controller that is off: a marked disk, an empty one and a silent third are exactly the state for which
the step exists, so no controller can tell the two apart. So [a mark lapses after an hour](mark-that-is-no-longer-meant.md).

**Test.** The mark [has since been removed](../one-way-to-recover.md).
`tests/daemon/test_etcd_membership.py`: `test_a_leftover_sole_survivor_mark_loses_no_write`.

**Cost.** None: a survivor could not lead without a majority anyway.
