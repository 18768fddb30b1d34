# A revoked controller's key still opened etcd, if its list was not the longest

Bug TL6. Fixed. Effect: security.

**Found by** an independent test of the operator's tools and disks, TL6.

**How it showed.** Two nodes were revoked from two copies of the site's folder. The second one's key could still read etcd.

**Cause.** `perchd` obeyed all lists, but saved and passed on only the longest.

**Fix.** It keeps every list that names a certificate that the others lack, and gives them all to etcd's proxy, the other controllers and a minted context file.

**Tests.** `tests/security/revocations_test.cc`; `tests/interop/test_etcd_misses_a_revocation.py`.

**Cost.** A `revoked.pem` may now hold several lists. An earlier release reads the first, which is the longest.
