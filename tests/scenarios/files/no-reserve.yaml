# Every host restarts at once, so each customer starts from config.
name: no-reserve
fleet: {controllers: 1, io_nodes: 2, hosts: 4}
customers:
  - {group: branch, count: 4, routes: 500, sessions: 4, ipv6: 0.2}
load: {pps: 1000, churn_per_s: 20}
steps:
  - {at_s: 1, kill: [host-0, host-1, host-2, host-3], for_s: 0.2}
run_s: 8
expect: {steps.0.backbone_withdrawals: 0}
expect_at_least: {steps.0.session_resets: 16}
