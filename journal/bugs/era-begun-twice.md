# After etcd was set back twice, nodes ran config that was not stored

Bug S10. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** The wrong snapshot was put in place, then the right one. The nodes kept the first one's config, and
the site was healthy.

**Cause.** Both began era 1, with the same generation and revision, and only higher numbers were noticed.

**Fix.** Each era has a random id, which the leader announces once it is committed and nodes echo in their Hello. A node
with this era's number and another id shows a loss, and the next era begins.
Both eras would give out the same customer ids, so no customer is created before an I/O node is heard or fenced.

**Test.** `tests/sim/era_twice_test.cc`: `TheSecondSnapshotTakesEffect`; `tests/controller/era_wait_test.cc`:
`GivesOutNoIdThatALostEraOfTheSameNumberGaveOut`

**Cost.** One more election in that case. Lead, Hello and the era's record have a new field.
