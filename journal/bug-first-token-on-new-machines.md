# A revoked first token works again if all controllers are installed anew and all other nodes restart

Bug KN41. Open. Effect: security.

**Found by** a reading of the project's own records, KN41.

**How it shows.** Every controller is installed anew from the files of `perch init`, and every other node restarts. The first token then works until a
backup from after its revocation is restored.

**Cause.** Hosts and I/O nodes keep the revocation only in memory. They could note it on their disks, as controllers do. That has not been tried.

**What no fix can cover.** If the other nodes are installed anew too, the site has the very state and input of its first start, and must answer alike.
[The options](first-token.md) were argued before.

**Until it is fixed.** When you revoke the first token, delete `admin_token_sha256` from your copies of the controllers' files.

**Test.** `tests/daemon/test_first_token.py`: `test_it_stays_revoked_on_new_controllers_beside_nodes_that_have_restarted`.
