# The hosts have little room. One can be drained, a second cannot; then one dies, and more customers come.
name: nearly-full
seed: 1
fleet: {controllers: 3, io_nodes: 2, hosts: 5, host_memory_mb: 200}
customers:
  - {group: large, count: 12, routes: {min: 200000, max: 400000, skew: 0.5}, sessions: 4, from_backbone: 0.8}
  - {group: small, count: 50, routes: {min: 50, max: 2000, skew: 1}, sessions: 4}
load: {pps: 20000, customer_skew: 1.0, churn_per_s: 1000, config_changes_per_s: 2}
steps:
  - {at_s: 2, drain: [host-0]}
  - {at_s: 10, drain: [host-1, host-2], may_be_refused: true}
  - {at_s: 20, undrain: [host-1, host-2]}
  - {at_s: 23, kill: [host-3], for_s: 6}
  - {at_s: 24, provision: {group: small, add: 20}}
  - {at_s: 30, undrain: [host-0]}
run_s: 38
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, steps.0.packets_lost: 0, steps.1.packets_lost: 0, worst_gap_ms: 1000}
expect_at_least: {peak_mb.host: 140}
