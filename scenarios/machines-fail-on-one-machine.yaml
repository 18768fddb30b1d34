# machines-fail.yaml, with the faults that docs/guarantees.md lists for it as steps.
# A machine without power refuses no connection, so each loss of power is a cut, and a kill behind it.
name: machines-fail-on-one-machine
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
  - {at_s: 30, partition: [[controller-0], [others]], for_s: 15}
  - {at_s: 30.05, kill: [controller-0], for_s: 15}
  - {at_s: 60, partition: [[controller-0, controller-1, controller-2], [others]], for_s: 15}
  - {at_s: 60.05, kill: [controller-0, controller-1, controller-2], for_s: 15}
  - {at_s: 90, partition: [[host-1], [others]], for_s: 15}
  - {at_s: 90.05, kill: [host-1], for_s: 15}
  - {at_s: 120, partition: [[rack-2], [others]], for_s: 20}
  - {at_s: 160, partition: [[controller-0, controller-1], [others]], for_s: 20}
  - {at_s: 195, partition: [[host-3], [others]]}
  - {at_s: 195.05, kill: [host-3]}
  - {at_s: 215, partition: [[io-4], [others]]}
  - {at_s: 215.05, kill: [io-4]}
run_s: 240
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, config_lost: 0, worst_gap_ms: 4000}
expect_at_least: {config_acked: 1500}
