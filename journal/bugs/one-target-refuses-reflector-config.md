# One customer's route target makes `perch reflector-config` refuse the whole site

Bug H6. Fixed. Effect: status.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** A valid customer imported `64500L:7`. No config was printed for any daemon, not even for GoBGP, which needs no filter.

**Cause.** The daemons choose a target's type by the size of its AS number, and have no notation for a short number in the long field.

**Fix.** BIRD is given the target's eight bytes. FRR is given a pattern, which also passes `64500:7`. OpenBGPD sends that one sandbox every route.
A sandbox stores only what it imports.

**Test.** `tests/cli/test_reflector_config.py`: `test_each_client_is_sent_exactly_what_it_imports` and `test_openbgpd_accepts_its_config`, whose
site now has such a customer.

**Cost.** With FRR or OpenBGPD that sandbox reads routes that it drops.
