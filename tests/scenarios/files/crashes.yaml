# One process at a time is killed or paused, and no session may notice.
name: crashes
fleet: {controllers: 3, io_nodes: 2, hosts: 4}
customers:
  - {group: branch, count: 8, routes: {min: 50, max: 1000, skew: 1.0}, sessions: 4}
load: {pps: 2000, churn_per_s: 50, config_changes_per_s: 2}
steps:
  - {at_s: 1, kill: ["host-of:branch-0"], for_s: 2}
  - {at_s: 5, kill: ["backup-of:branch-1"], for_s: 1}
  - {at_s: 9, pause: ["host-of:branch-2"], for_s: 2}
  - {at_s: 14, kill: ["io-of:branch-3"], for_s: 3}
  - {at_s: 20, pause: ["io-of:branch-4"], for_s: 5}
run_s: 28
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0}
# The last pause must strike: the standby takes over after 50 ms of silence, which began up to a heartbeat earlier.
expect_at_least:
  {steps.0.recovery_s: 0.001, steps.4.gate_failovers: 1, steps.4.packets_lost: 1, steps.4.worst_stall_ms: 40, steps.4.worst_gap_ms: 30}
