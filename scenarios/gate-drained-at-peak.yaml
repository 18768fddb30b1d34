# A whole site at peak, with smaller tables than full-site's. One I/O node is drained, and the others have room for its packets.
name: gate-drained-at-peak
seed: 1
fleet: {sites: 1, controllers: 3, io_nodes: 6, hosts: 33, backbone: borders}
customers:
  - {group: branch, count: 2375, routes: {min: 50, max: 5000, skew: 0.8}, sessions: 30, ipv6: 0.1}
  - {group: regional, count: 100, routes: {min: 5000, max: 30000, skew: 1.0}, sessions: 30, ipv6: 0.1}
  - {group: full, count: 25, routes: 100000, sessions: 30, from_backbone: 0.9}
bgp: {hold_s: 9}
load: {pps: 2000000, sizes: imix, customer_skew: 1.1, prefix_skew: 1.0, churn_per_s: 10000, config_changes_per_s: 10}
steps:
  - {at_s: 18, drain: [io-0]}
run_s: 32
