# A revocation list that root had copied was ignored, and kept the node from starting

Bug DU3. Fixed. Effect: security.

**Found by** an independent test of durability and the operator's tools, DU3.

**How it showed.** After the manual's `cp`, a host logged `revocations_ignored`, and `perchd --check` failed.

**Cause.** `perch` wrote this public file with mode 0600, which `cp` passes on, and the node is not root. Also, the guide's `install_node` left the
list out.

**Fix.** revoked.pem has mode 0644. The manual gives a command that works under any umask, and `install_node` packs the list.

**Cost.** None.

**Test.** `tests/interop/test_copied_revocation_list_is_unreadable.py`.
