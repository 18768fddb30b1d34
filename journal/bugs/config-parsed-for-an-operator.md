# An operator's token made a controller take 2.2 GB

Bug X9. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** Six configs of 925 bytes, full of YAML aliases, were expanded before they were refused with 403.

**Cause.** Only the role `customer` was turned away before the body was read.

**Fix.** A config is read only from an admin.

**Test.** `test_a_config_from_a_token_that_may_not_apply_it_costs_no_memory` in `tests/daemon/test_operator_token.py`;
`AConfigOfAnySizeReachesTheHandlerOnlyFromAnAdmin` in `tests/daemon/api_server_test.cc`.

**Cost.** None known.
