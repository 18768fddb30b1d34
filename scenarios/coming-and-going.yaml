# Customers are added and removed in two sites while controllers come back on empty and old disks, and a host is lost for good.
name: coming-and-going
seed: 1
fleet: {sites: 2, controllers: 3, io_nodes: 2, hosts: 3, backbone: borders}
customers:
  - {group: shop, count: 20, routes: {min: 50, max: 5000, skew: 0.8}, sessions: 5, md5: 0.3}
  - {group: chain, count: 5, routes: 1000, sessions: 4, span_sites: 2, ipv6: 0.3}
load: {pps: 5000, customer_skew: 0.8, churn_per_s: 200, config_changes_per_s: 20}
steps:
  - {at_s: 2, kill: [site-1/leader, "any:controller"], for_s: 3, disk: empty}
  - {at_s: 2.1, provision: {group: shop, add: 40}}
  - {at_s: 12, provision: {group: chain, add: 10}}
  - {at_s: 12.1, kill: [site-1/host-1]}
  - {at_s: 14, fence: [site-1/host-1]}
  - {at_s: 18, provision: {group: shop, remove: 50}}
  - {at_s: 18.1, kill: [site-1/leader, leader], for_s: 2, disk: old}
  - {at_s: 28, drain: [host-0]}
  - {at_s: 28, provision: {group: chain, remove: 12}}
  - {at_s: 28, partition: [[site-0], [site-1]], for_s: 11}
  - {at_s: 30, provision: {group: chain, add: 3}}
run_s: 44
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, sites.0.packets_lost: 0, worst_gap_ms: 1000}
expect_at_least: {config_acked: 1200}
