# Controllers die in the middle of moves and return on bad disks.
name: leaders
fleet: {controllers: 3, io_nodes: 2, hosts: 4}
customers:
  - {group: branch, count: 12, routes: 300, sessions: 4, start_on: [host-0, host-1]}
  - {group: large, count: 2, routes: 50000, sessions: 3, start_on: [host-0, host-1]}
load: {pps: 2000, churn_per_s: 50, config_changes_per_s: 5}
steps:
  - {at_s: 1, drain: [host-0]}
  - {at_s: 1, when: copying, kill: [leader], for_s: 2, disk: empty}
  - {at_s: 18, drain: [host-1]}
  - {at_s: 18, when: handover, kill: ["any:controller"], for_s: 2, disk: old}
run_s: 30
expect: {session_resets: 0, backbone_updates: 0, packets_lost: 0}
expect_at_least: {config_acked: 100}
