# A revoked controller stayed in etcd if it had changed its member's URLs beforehand

Bug E2. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** With `etcdctl member update` the thief put an honest address before its own, or spelt its own as an
IPv6 address. After [the revocation](revoked-controller.md) it still read and wrote.

**Cause.** Only a member's first URL was looked at, and one that could not be parsed counted as retired.

**Fix.** A member is retired only with exactly the URL that retiring gives. Once a controller is revoked, any other must
have exactly the URL of an address with a good certificate. One that has not is retired, or has its URL put back if an
honest controller says that it is its own. The members then reconnect.

**Test.** `tests/daemon/test_revoked_access.py`: `test_a_thief_who_has_changed_its_peer_urls_is_out_of_etcd`,
`test_an_honest_member_loses_a_url_that_the_thief_has_given_it`.

**Cost.** None known.
