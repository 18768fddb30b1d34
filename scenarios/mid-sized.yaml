# Many tables of middling size. A drain is cancelled in mid-copy, begun again, and loses its leader at a handover.
name: mid-sized
seed: 1
fleet: {controllers: 3, io_nodes: 2, hosts: 5, backbone: borders}
customers:
  - {group: mid, count: 40, routes: {min: 20000, max: 100000, skew: 0.5}, sessions: 5, policy_terms: 10, start_on: [host-0, host-1]}
load: {pps: 30000, customer_skew: 0.8, prefix_skew: 1.0, churn_per_s: 2000, config_changes_per_s: 5}
steps:
  - {at_s: 2, drain: [host-0, host-1]}
  - {at_s: 2.2, when: copying, undrain: [host-0, host-1]}
  - {at_s: 8, drain: [host-0]}
  - {at_s: 8.1, drain: [host-1]}
  - {at_s: 8.2, when: handover, kill: [leader], for_s: 5}
  - {at_s: 20, undrain: [host-0, host-1]}
  - {at_s: 20, drain: [host-2, io-0]}
run_s: 25
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, packets_lost: 0, drain_s: 15}
expect_at_least: {moves: 40, config_acked: 100}
