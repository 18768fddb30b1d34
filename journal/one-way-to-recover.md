# One way to recover: export a disk, and restore it

Topic: controllers. After a majority of the disks is lost, `perchd export` turns any one disk into an ordinary backup. It reads etcd's files itself, and changes nothing.

**Problem.** With one disk left, the operator marked it with a file, and its controller forced a new cluster on it. With none, they
restored a backup, which had no tokens or history. The mark was a standing order to override every other disk, and this journal has
a dozen bugs about it. Two could not be closed: a forgotten mark [erased a later disk](bugs/fresh-mark-that-is-not-meant.md), and the disk of
[a removed member](bugs/survivor-that-was-removed.md) needed surgery.

**Decision.** The mark is gone, with the lineages and the flag for a forced start that it needed. `perchd export DATA_DIR FILE` writes
what `perch backup` would. The operator starts all controllers on empty disks, which founds a cluster with a new id, and restores the
file. A disk of the old cluster that turns up later is refused and left as it is, by a rule that was already there.

## How to read the disk

The first three were judged from etcd's source and from earlier bugs. Only the last was built.

| option | why not |
| --- | --- |
| Read the database alone, as `etcdctl snapshot restore` does | etcd saves it every 100 ms, so acknowledged writes can be in the log only. |
| Run etcd on a copy with `--force-new-cluster` | It cuts the log at the last commit that this member had written down, which [loses acknowledged writes](etcd-membership.md). It panics on a removed member's disk. It needs the right version of etcd, and room for the copy. |
| Run etcd on a copy, unforced | It dials the real members, and serves no client without a quorum. |
| **Read the database and replay the log ourselves** | Chosen. It ties us to two file formats, which are the same in 3.4 and 3.5, and costs about 350 lines. |

Perch asks little of etcd: puts, deletes, and transactions that compare a revision or a value. Each of the leader's transactions compares the
revision of the one before, so a replay that miscounts once drops all that follows. That makes mistakes easy to test for: the test puts
an old database under a long log, and demands the leader's own backup. It is also why the replay follows the NOSPACE alarm, under which
etcd logs writes and does not apply them.

Entries that the member did not know to be committed are applied too. Such an entry was either acknowledged, or its client was told that
the outcome is unknown. A damaged log is read up to the damage, with a warning. A damaged database is refused, but bbolt has checksums
only on its two first pages, so each record has [a checksum of its own](tagged-records.md).

## What a backup carries

Tokens, the history and the audit log go as etcd's own records, in one string with a checksum. A second, readable form of each would
have needed its own migrations. The largest site leaves 8 MB of a document's 128 for them, so the oldest revisions' undos are left out first.

They are taken only by a blank site. Tokens come back suspended, as after any lost writes. The restore's own revision is then recorded as
changing nothing. Left as "created every customer", it would have made a rollback to any earlier revision delete them all.

## What it costs

- A first start needs **every** controller, where the mark needed a majority. So a machine that is gone must be replaced before the site
  takes changes again. That is the price of never overriding a silent disk. Forwarding goes on meanwhile.
- Drain marks, fences, a patch's claim and the totals are not in a backup. Drain again what should stay drained. A revision that awaited
  confirmation becomes final, and the export says so.
- The copy of the revocation list in a `data_dir` went with it. The one beside `node.yaml`
  [was not enough](bugs/revoked-controller-in-a-recovery.md).
- Other controllers' disks from before a sole survivor of the last release are no longer told apart. Empty such a disk before it returns.

The tests are in `tests/daemon/test_export.py` and `tests/daemon/test_controller_recovery.py`.
