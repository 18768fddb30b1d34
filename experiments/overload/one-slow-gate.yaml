# Play it with dear_datagrams.c preloaded, and DEAR_US=40.
name: one-slow-gate
seed: 1
fleet: {controllers: 1, io_nodes: 5, hosts: 3}
customers:
  - {group: branch, count: 300, routes: 100, sessions: 4}
load: {pps: 370000, sizes: 128, customer_skew: 0.6, churn_per_s: 100}
lab: {probe_ms: 200, linger_us: 8000}
steps:
  - {at_s: 14, slow: {nodes: [io-0], percent: 86}, for_s: 14}
run_s: 29
