# The floods that are aimed at the control plane, gently enough for a small machine. Nobody else may notice.
name: hostile
fleet: {controllers: 1, io_nodes: 2, hosts: 3}
customers:
  - {group: quiet, count: 4, routes: 200, sessions: 4, bfd: 0.5}
  - {group: hostile, count: 2, routes: 1000, sessions: 6, slow_readers: 0.5, start_on: [host-0]}
load: {pps: 1000, churn_per_s: 20}
steps:
  - {at_s: 1, flood: {customer: hostile-0, pps: 100, kind: heavy}, for_s: 3}
  - {at_s: 1, flood: {customer: hostile-1, pps: 10000, kind: storm}, for_s: 3}
  - {at_s: 1, flood: {customer: hostile-0, pps: 80, kind: queries}, for_s: 3}
  - {at_s: 2, drain: [host-0]}
run_s: 5
expect: {groups.quiet.session_resets: 0, groups.quiet.packets_lost: 0}
