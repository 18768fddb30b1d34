# drain-150 behind the ASBRs of an MPLS core.
name: drain-150-asbrs
seed: 1
fleet: {sites: 1, controllers: 3, io_nodes: 4, hosts: 8, backbone: asbrs}
customers:
  - {group: branch, count: 140, routes: {min: 50, max: 50000, skew: 0.7}, sessions: 30, start_on: [host-0, host-1]}
  - {group: full, count: 10, routes: 900000, sessions: 30, from_backbone: 0.5, start_on: [host-0, host-1]}
  - group: neighbour
    count: 300
    routes: {min: 50, max: 200000, skew: 0.6}
    sessions: 30
    start_on: [host-2, host-3, host-4, host-5, host-6, host-7]
bgp: {hold_s: 9}
load: {pps: 480000, sizes: imix, customer_skew: 1.1, prefix_skew: 1.0, churn_per_s: 5000, config_changes_per_s: 5}
steps:
  - {at_s: 10, drain: [host-0, host-1]}
run_s: 40
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, worst_loss_window_ms: 50, route_delay_max_ms: 1000}
expect_at_least: {moves: 150, config_acked: 190}
