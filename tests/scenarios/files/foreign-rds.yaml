# Every host is drained in turn, and so each border is moved, while the borders hold the RDs of a whole backbone.
name: foreign-rds
fleet: {controllers: 1, io_nodes: 2, hosts: 4, backbone: borders, foreign_rds: 180000}
customers:
  - {group: shop, count: 20, routes: 500, sessions: 4}
load: {pps: 2000, churn_per_s: 200}
steps:
  - {at_s: 4, drain: [host-0, host-1]}
  - {at_s: 14, undrain: [host-0, host-1]}
  - {at_s: 15, drain: [host-2, host-3]}
run_s: 26
expect: {session_resets: 0, packets_lost: 0, backbone_updates: 0, customer_updates: 0, route_delay_max_ms: 5000}
expect_at_least: {moves: 20}
