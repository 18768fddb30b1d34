# scenarios/slow-leader.yaml with little traffic and small tables, and a leader that has a fifth of the time that it has there.
name: slow-controllers
fleet: {controllers: 1, io_nodes: 4, hosts: 16}
customers:
  - {group: branch, count: 2500, routes: 50, sessions: 3}
load: {pps: 2000, churn_per_s: 200, config_changes_per_s: 5}
lab: {probe_ms: 200}
steps:
  - {at_s: 1, slow: {nodes: [controller-0], percent: 97}, for_s: 40}
  - {at_s: 3, drain: [host-0, host-1]}
run_s: 42
expect: {session_resets: 0, repairs: 0, drain_s: 30, config_delay_max_ms: 20000}
