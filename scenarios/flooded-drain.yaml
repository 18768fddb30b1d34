# Four customers flood, each in its own way, while the host and the gate that they share with quiet ones are drained.
name: flooded-drain
seed: 1
fleet: {controllers: 3, io_nodes: 2, hosts: 4, backbone: borders}
customers:
  - {group: loud, count: 4, routes: 30000, sessions: 6, start_on: [host-0]}
  - {group: quiet, count: 30, routes: {min: 50, max: 5000, skew: 1}, sessions: 4, hold_s: 3, bfd: 0.5, weight: 2, start_on: [host-0, host-1]}
load: {pps: 20000, churn_per_s: 300, config_changes_per_s: 2}
steps:
  - {at_s: 2, flood: {customer: loud-0, pps: 300000, kind: data}, for_s: 22}
  - {at_s: 2, flood: {customer: loud-1, pps: 50000, kind: bgp}, for_s: 22}
  - {at_s: 2, flood: {customer: loud-2, pps: 100000, kind: garbage}, for_s: 22}
  - {at_s: 2, flood: {customer: loud-3, pps: 50000, kind: spoof}, for_s: 22}
  - {at_s: 5, drain: [host-0]}
  - {at_s: 12, drain: [io-0]}
  - {at_s: 16, undrain: [host-0, io-0]}
  - {at_s: 19, kill: ["host-of:loud-1"], for_s: 3}
run_s: 28
expect: {groups.quiet.session_resets: 0, groups.quiet.backbone_updates: 0, groups.quiet.worst_gap_ms: 1000, drain_s: 6,
         steps.4.packets_lost: 0, steps.5.packets_lost: 0}
