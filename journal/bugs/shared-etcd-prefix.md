# A second site with the same etcd prefix took the first one over

Bug G7. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** A controller of another site, given the same `etcd` lines, led on the first site's state, listed its
customers, and replaced its admin token.

**Cause.** Nothing stored said whose the state was.

**Fix.** Before a controller uses an etcd of one's own, it claims the prefix with a hash of its site's authority, by
compare-and-set. It does not use a prefix that another has claimed, and `--check` fails. An insecure site has no
authority, and is known by its controllers' addresses.

**Test.** `tests/daemon/test_shared_etcd.py`: `test_a_second_site_with_the_same_prefix_does_not_take_the_first_over`,
`test_the_check_refuses_the_prefix_of_another_site_and_says_how_to_free_it`.

**Cost.** One more key. A site that is given a new authority must have it deleted, as the error says.
