# A disk from before a sole survivor made good disks count as old

Bug Z35. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** A controller was switched off while another was made the sole survivor, and came back with its disk while the third was restarting. The third
took its own disk for old, and the site had no leader although all three ran. The manual's way out would then have kept the stale disk, as it had the highest `progress`.

**Cause.** Controllers compare Raft indexes whenever their cluster's id is the same. A sole survivor keeps the id, but its index can be lower than the others remember.

**Fix.** A record has a `lineage`, which a sole survivor raises and those that join take over. Progress is remembered and compared only within one lineage. A disk of an earlier
one is old, and is no witness. The new lineage is at least the date, so it also passes one that the survivor has not heard of.

**Test.** The mark [has since been removed](../one-way-to-recover.md).
`tests/daemon/test_controller_recovery.py`: `test_a_disk_from_before_a_recovery_puts_no_good_one_out`.

**Cost.** `record.json` and `/v1/etcd` have a new key, which an older release ignores and drops. Such a controller joins afresh when it is upgraded, if another has a lineage; so
upgrade those one at a time.
