# A site with borders and one Internet table loses a host and an I/O node, and then no I/O node reaches another.
name: borders
fleet: {controllers: 3, io_nodes: 3, hosts: 4, backbone: borders}
customers:
  - {group: branch, count: 4, routes: {min: 50, max: 500, skew: 1.0}, sessions: 4}
  - {group: isp, count: 3, routes: 2000, internet: true, from_backbone: 0.95, ipv6: 0.2, sessions: 4}
load: {pps: 300, churn_per_s: 50, config_changes_per_s: 1}
lab: {probe_ms: 20}
steps:
  - {at_s: 1, drain: [host-0]}
  - {at_s: 3, kill: [host-1], for_s: 1}
  - {at_s: 6, kill: [io-0], for_s: 1}
  - {at_s: 10, partition: [[io-0], [io-1], [io-2]], for_s: 11}
run_s: 22
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, steps.0.packets_lost: 0, steps.3.packets_lost: 0}
expect_at_least: {steps.3.routes_churned: 400}
