# Each kind of flood, gently enough for a small machine. Nobody else may notice.
name: floods
fleet: {controllers: 1, io_nodes: 2, hosts: 3}
customers:
  - {group: quiet, count: 4, routes: 200, sessions: 4, bfd: 0.5}
  - {group: noisy, count: 4, routes: 1000, sessions: 4, start_on: [host-0]}
load: {pps: 1000, churn_per_s: 20}
steps:
  - {at_s: 1, flood: {customer: noisy-0, pps: 10000, kind: data}, for_s: 3}
  - {at_s: 1, flood: {customer: noisy-1, pps: 500, kind: bgp}, for_s: 3}
  - {at_s: 1, flood: {customer: noisy-2, pps: 2000, kind: garbage}, for_s: 3}
  - {at_s: 1, flood: {customer: noisy-3, pps: 2000, kind: spoof}}
  - {at_s: 2, drain: [host-0]}
run_s: 6
expect: {groups.quiet.session_resets: 0, groups.quiet.packets_lost: 0}
