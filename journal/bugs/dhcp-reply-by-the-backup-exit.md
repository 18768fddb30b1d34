# A DHCP reply that left by a data centre's backup exit was dropped

Bug XE2. Fixed. Effect: routing.

**Found by** an independent test of [the fix for forged replies](dhcp-reply-from-the-internet.md), XE2. No release had it.

**How it showed.** The backup PE announced only an aggregate. A branch with a partner, or with a second target, dropped all its replies as `urpf`.

**Cause.** A reply had to come from a PE with the longest route to the server, or one from which packets may go on to that.

**Fix.** A shorter route is enough if it is of the same tenant as the longest.

**Test.** `tests/interop/test_dhcp_reply_by_the_backup_exit.py`.
