# After the hosts restart, live routes whose target a policy adds are withdrawn from the VPN's other offices

Bug BD9. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD9.

**How it showed.** All hosts restarted, and one router was 15 s late. The other office lacked its route for those 15 s.

**Cause.** The leader tells a border which clients to wait for by `config::exported_targets`, which lacks the targets that
policies add.

**Fix.** `exported_targets` and `targets_used_by` share one list, which has the targets that policies add.

**Test.** `tests/config/route_targets_test.cc`. On real processes, `tests/interop/test_target_added_by_policy.py`.

**Cost.** None.
