# A revoked first token opens a site whose machines are all as new

Bug KN41. Limit. Effect: security.

**Found by** a reading of the project's own records, KN41.

**How it shows.** Every controller is installed anew from the files of `perch init`, and every other node restarts. The first token then works until a
backup from after its revocation is restored.

**Why it cannot be fixed.** If the other nodes are installed anew too, the site has the very state and input of its first start, and must answer alike.
Only a first token that never opens a new site escapes that, which would break the documented first start; leaving out `admin_token_sha256`
gives it. [The other options](first-token.md) were argued before.

**What could narrow it.** Hosts and I/O nodes that merely restart could remember the revocation on their disks. They store nothing today, and that was not built.

**Test.** `tests/daemon/test_first_token.py`: `test_where_only_the_backup_remembers_the_restore_ends_it_and_what_it_has_made`.
