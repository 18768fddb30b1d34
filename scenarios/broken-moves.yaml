# Each party to a move of a large table fails in turn: the target in mid-copy, the source, the shadow, the gate and the leader.
name: broken-moves
seed: 1
fleet: {controllers: 3, io_nodes: 2, hosts: 5, backbone: borders}
customers:
  - {group: full, count: 3, routes: 600000, sessions: 4, start_on: [host-0]}
  - {group: branch, count: 20, routes: {min: 50, max: 5000, skew: 1}, sessions: 4}
load: {pps: 20000, customer_skew: 0.5, prefix_skew: 1.0, churn_per_s: 2000, config_changes_per_s: 5}
steps:
  - {at_s: 2, move: {customer: full-0, to: host-4}}
  - {at_s: 2, when: copying, kill: [host-4], for_s: 2}
  - {at_s: 9, drain: [host-0]}
  - {at_s: 9, when: copying, kill: [host-0], for_s: 3}
  - {at_s: 15, undrain: [host-0]}
  - {at_s: 18, move: {customer: full-1}}
  - {at_s: 18, when: copying, pause: ["backup-of:full-1"], for_s: 2}
  - {at_s: 25, drain: ["host-of:full-2"]}
  - {at_s: 25, when: handover, kill: ["io-of:full-2"], for_s: 2}
  - {at_s: 32, undrain: ["any:host"]}
  - {at_s: 34, drain: ["host-of:full-0"]}
  - {at_s: 34, when: handover, pause: [leader], for_s: 4}
run_s: 42
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, worst_gap_ms: 4000, steps.11.packets_lost: 0}
