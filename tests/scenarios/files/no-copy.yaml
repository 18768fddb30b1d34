# A customer loses both its hosts; then the peers themselves fail.
name: no-copy
fleet: {controllers: 1, io_nodes: 2, hosts: 4}
customers:
  - {group: branch, count: 4, routes: 500, sessions: 4, ipv6: 0.2}
load: {pps: 1000, churn_per_s: 20}
steps:
  - {at_s: 1, kill: ["host-of:branch-0", "backup-of:branch-0"]}
  - {at_s: 8, kill: [reflector-0], for_s: 1}
  - {at_s: 16, pause: [customers], for_s: 1}
run_s: 19
expect: {steps.0.backbone_withdrawals: 0}
expect_at_least: {steps.0.session_resets: 4}
