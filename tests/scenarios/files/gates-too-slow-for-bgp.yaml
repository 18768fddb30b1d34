# Each route change goes to 30 peers in standard VXLAN, and for 15 s the gates are too slow to send so many segments.
name: gates-too-slow-for-bgp
seed: 1
fleet: {controllers: 1, io_nodes: 2, hosts: 3}
customers:
  - {group: branch, count: 40, routes: 50, sessions: 30}
bgp: {hold_s: 9}
load: {pps: 100, framing: plain, churn_per_s: 160}
lab: {probe_ms: 1000}
steps:
  - {at_s: 1, slow: {nodes: [io-0, io-1], percent: 96}, for_s: 15}
run_s: 18
