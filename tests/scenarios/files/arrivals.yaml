# Customers are added while one border is slow, and their routes from the backbone change as soon as they are served.
name: arrivals
fleet: {controllers: 1, io_nodes: 2, hosts: 6}
customers:
  - {group: shop, count: 1, routes: 100, sessions: 3, from_backbone: 0.95}
load: {pps: 100, churn_per_s: 1000}
lab: {probe_ms: 100}
steps:
  - {at_s: 0.5, slow: {nodes: [host-2], percent: 95}, for_s: 6}
  - {at_s: 1, provision: {group: shop, add: 2}}
  - {at_s: 2, provision: {group: shop, add: 2}}
  - {at_s: 3, provision: {group: shop, add: 2}}
run_s: 7
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0}
