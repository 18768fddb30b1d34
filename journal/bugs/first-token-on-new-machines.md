# A revoked first token works again if all controllers are installed anew and all other nodes restart

Bug KN41. Fixed. Effect: security.

**Found by** a reading of the project's own records, KN41.

**How it shows.** Every controller is installed anew from the files of `perch init`, and every other node restarts. The first token then works until a
backup from after its revocation is restored.

**Cause.** Hosts and I/O nodes kept the revocation only in memory.

**Fix.** They note it in `node.notes`, beside their `node.yaml`.

**What no fix can cover.** If the other nodes are installed anew too, or none of them runs, the controllers have the very state and input of a first start, and must answer alike.
[The options](../first-token.md) were argued before.

**Test.** `tests/daemon/test_first_token.py`: `test_it_stays_revoked_on_new_controllers_beside_nodes_that_have_restarted`. `Notes` in `tests/node/controller_link_test.cc`.

**Cost.** One more file in `/etc/perch`, which the systemd unit allows by name.
