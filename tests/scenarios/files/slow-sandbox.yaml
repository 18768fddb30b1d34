# One customer's hosts are short of CPU under churn, so it reads the backbone's changes seconds late.
name: slow-sandbox
fleet: {controllers: 1, io_nodes: 2, hosts: 6, forwarding: gate}
customers:
  - {group: branch, count: 1, routes: 30000, sessions: 4}
load: {pps: 10000, churn_per_s: 5000}
steps:
  - {at_s: 1, slow: {nodes: ["host-of:branch-0", "backup-of:branch-0"], percent: 98}, for_s: 10}
run_s: 12
