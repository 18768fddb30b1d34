# As two-sites-cut-off.yaml, with the sites' borders joined. They keep each other's routes through the cut, so none is withdrawn.
name: joined-sites-cut-off
seed: 1
fleet: {sites: 2, controllers: 3, io_nodes: 2, hosts: 4, backbone: joined}
customers:
  - {group: branch, count: 30, routes: {min: 50, max: 5000, skew: 0.8}, sessions: 6, ipv6: 0.1}
  - {group: chain, count: 10, routes: {min: 50, max: 5000, skew: 0.8}, sessions: 6, ipv6: 0.1, span_sites: 2}
  - {group: group-wan, count: 1, routes: 50000, sessions: 6, span_sites: 2}
bgp: {hold_s: 9}
load: {pps: 20000, sizes: 128, customer_skew: 0.8, prefix_skew: 1.0, churn_per_s: 200, config_changes_per_s: 2}
steps:
  - {at_s: 5, partition: [[site-1], [others]], for_s: 30}
  - {at_s: 12, kill: [site-1/host-0], for_s: 28}
  - {at_s: 22, drain: [site-1/host-1]}
  - {at_s: 35, undrain: [site-1/host-1]}
run_s: 55
expect:
  session_resets: 0
  backbone_updates: 0
  customer_updates: 0
  mesh_expiries: 22
  mesh_withdrawals: 0
  worst_gap_ms: 1000
  drain_s: 10
  sites.0.packets_lost: 0
  steps.0.packets_lost: 0
  steps.2.packets_lost: 0
expect_at_least: {mesh_expiries: 22, longest_stale_s: 29, crossing_lost: 1000, steps.3.crossing_sent: 1000, steps.2.moves: 5}
