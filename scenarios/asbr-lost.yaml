# drain-150's tables and load behind the ASBRs of an MPLS core. One falls silent but answers ARP, so only BFD tells, at 3 x 300 ms.
name: asbr-lost
seed: 1
fleet: {sites: 1, controllers: 3, io_nodes: 4, hosts: 8, backbone: asbrs}
customers:
  - {group: branch, count: 140, routes: {min: 50, max: 50000, skew: 0.7}, sessions: 30}
  - {group: full, count: 6, routes: 900000, sessions: 30, from_backbone: 0.5}
  - {group: lone, count: 4, routes: 900000, sessions: 3, from_backbone: 0.5}  # all its router sends is for the core
  - {group: neighbour, count: 300, routes: {min: 50, max: 200000, skew: 0.6}, sessions: 30}
bgp: {hold_s: 9}
load: {pps: 480000, sizes: imix, customer_skew: 1.1, prefix_skew: 1.0, churn_per_s: 5000}
steps:
  - {at_s: 10, pause: [reflector-0], for_s: 15}
run_s: 50
expect: {worst_gap_ms: 1500, customer_updates: 0}
expect_at_least: {packets_lost: 1}
