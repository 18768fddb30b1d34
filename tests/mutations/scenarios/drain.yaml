name: drain
fleet: {controllers: 3, io_nodes: 2, hosts: 3}
customers:
  - {group: branch, count: 6, routes: 200, sessions: 4, start_on: [host-0]}
load: {pps: 2000, churn_per_s: 50}
steps:
  - {at_s: 1, drain: [host-0]}
run_s: 5
