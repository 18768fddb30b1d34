# A sole survivor's mark that was deleted or forgotten still forced a cluster

Bug Z42. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** A marked controller waited for a majority. The operator found another disk to be sound, deleted the
mark and started the others. The one with an empty disk answered first, the waiting one forced a cluster, and the sound
disk was erased with an acknowledged revision on it. A forgotten mark did the same when a disk was lost later.

**Cause.** The mark was read once, as `perchd` started, and held good for ever.

**Fix.** It is read again at each try, until the forced start has begun. A mark that was not touched in the last hour
forces nothing: the controller waits, and says that it must be deleted or touched again. Within that hour a mark is the
operator's word. Nothing that the controller can see tells a mistaken one from one that is meant, since a controller
that is switched off looks like one that is lost ([Z47](fresh-mark-that-is-not-meant.md)).

**Test.** The mark [has since been removed](../one-way-to-recover.md).
`tests/daemon/test_etcd_membership.py`: `test_a_leftover_sole_survivor_mark_loses_no_write`.

**Cost.** An operator who takes over an hour to bring up a majority must touch the mark again.
