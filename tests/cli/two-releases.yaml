name: two-releases
seed: 1
fleet: {controllers: 1, io_nodes: 2, hosts: 3}
customers:
  - {group: branch, count: 3, routes: 200, sessions: 4, start_on: [host-0]}
load: {pps: 200, churn_per_s: 300}
run_s: 10
