# The borders are busy, and the targets of their moves are short of CPU. Play it on cores that are eight times slower.
name: slow-border-move
fleet: {controllers: 1, io_nodes: 2, hosts: 6, backbone: borders}
customers:
  - {group: c, count: 60, routes: 20000, sessions: 3}
load: {pps: 500, churn_per_s: 10000}
lab: {probe_ms: 200}
steps:
  - {at_s: 1, slow: {nodes: [host-2, host-3, host-4, host-5], percent: 40}, for_s: 34}
  - {at_s: 2, drain: [host-0, host-1]}
run_s: 35
expect: {session_resets: 0, moves_failed: 0, drain_s: 30}
