# Traffic, churn and changes of config, with no move and no fault.
name: steady
fleet: {controllers: 3, io_nodes: 2, hosts: 3}
customers:
  - {group: branch, count: 6, routes: 200, sessions: 4}
load: {pps: 2000, churn_per_s: 50, config_changes_per_s: 2}
run_s: 5
