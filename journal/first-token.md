# The first token

Topic: security. The token of `perch init` opens a new site. Its revocation is noted beside the file that names it, and a site with no working admin token mints one.

**Problem.** `perch init` puts the hash of the first admin token into each controller's `node.yaml`. Its revocation lived in etcd and in
the memory of hosts and I/O nodes. With the disks lost and those nodes restarted, [it worked again](bugs/revoked-token-with-nothing-left-running.md).

**What no design can do.** Put every machine back to the files that `perch init` wrote, and send the first token. The site has the state and
the input of a first start, so it must answer as it did then. Either that token never opens a new site by itself, or it opens this one. Our earlier
proof claimed more: that the same holds once etcd's disks are lost. It overlooked that `node.yaml` has survived, and so can a note beside it.

| option | verdict |
| --- | --- |
| Every blank site mints its token, and `perch init` makes none | Airtight. But each first start needs a login on whichever controller leads, and every script that follows the manual breaks. Kept as a choice: leave out `admin_token_sha256`. |
| `perch` claims a new site with a secret that it then deletes | Fails if the first request comes from curl, or from a copy of `admin.yaml`. And a copy of the folder still has the secret. |
| The token opens a blank site only for a day after `perch init` | It can be revoked within that day, and machines can be installed after it. |
| Refuse the revocation while a file names the token | A stolen token works meanwhile. |
| **Note the revocation beside `node.yaml`** | Chosen. The note lasts as long as the file that it overrules. |

**How it works.** The leader appends the hash to `revoked-tokens`, and syncs it, before it acknowledges the revocation. Followers are told in
the answer to each Hello, five times a second, and say so in theirs. A leader that lets the first token in, for the first time or after
lost writes, holds requests until it has heard every controller, for at most 3 s. So one controller's folder is enough.

When no admin token works, the leader makes one and writes a context file, `admin.yaml`, into its `data_dir`. The token is named `admin@CONTROLLER`,
and the refusal of the old one says where it is. A restore begins an era, which suspends all tokens, so a token that a blank site has minted is
carried over. Otherwise it would end in the middle of the one command that it was made for.

We had hoped to delete the telling of revocations to hosts and I/O nodes. It stays, as it alone covers three new machines, installed from the
folder of `perch init`, beside nodes that have kept running.

**What is left** is the case of the proof: every controller installed anew from files that still name the token, and every other node
restarted. If the backup is newer than the revocation, the restore ends the token, and suspends all that were made meanwhile. `perch token revoke`
tells the operator to delete the line from the copies.

**Cost.** The controller writes one file in `/etc/perch`, which its systemd unit allows by name. If that fails it logs `revocation_not_noted`.
A new site's first request waits for one Hello from each follower. The tests are in `tests/daemon/test_first_token.py`.
