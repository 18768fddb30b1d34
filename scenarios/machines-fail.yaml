# For 20 one-core machines, whose faults are made from outside: see docs/guarantees.md.
name: machines-fail
seed: 1
fleet: {sites: 1, controllers: 3, io_nodes: 5, hosts: 8, racks: 5, backbone: borders}
customers:
  - {group: branch, count: 300, routes: {min: 50, max: 50000, skew: 0.7}, sessions: 10, ipv6: 0.1, md5: 0.3}
  - {group: full, count: 2, routes: 900000, sessions: 10}
bgp: {hold_s: 9}
load: {pps: 200000, sizes: 128, customer_skew: 1.1, prefix_skew: 1.0, churn_per_s: 2000, config_changes_per_s: 10}
steps:
  - {at_s: 10, drain: [host-0]}
  - {at_s: 20, undrain: [host-0]}
run_s: 240
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, config_lost: 0, worst_gap_ms: 4000}
expect_at_least: {config_acked: 1500}
