# scenarios/borders-lost.yaml with two customers. The borders are placed first, on these four hosts.
name: both-borders-lost
seed: 91003
fleet: {sites: 1, controllers: 1, io_nodes: 2, hosts: 8, backbone: borders}
customers:
  - {group: full, count: 2, routes: 400000, sessions: 3, from_backbone: 0.9}
bgp: {hold_s: 9}
load: {pps: 2000, sizes: imix, customer_skew: 1.1, prefix_skew: 1.0, churn_per_s: 1000}
steps:
  - {at_s: 5, kill: [host-0, host-1, host-2, host-3]}
run_s: 70
expect: {backbone_withdrawals: 0, customer_updates: 0, packets_lost: 0}
