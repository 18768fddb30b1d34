# An owner is asked to swap with a shadow that is seconds behind. While that catches up, the standby restarts, and later the gate.
name: swap-with-lagging-shadow
fleet: {controllers: 1, io_nodes: 2, hosts: 2, backbone: direct}
customers:
  - {group: c, count: 1, routes: 50000, sessions: 4, bfd: 1, bfd_ms: 100, start_on: [host-0]}
load: {pps: 300}
steps:
  - {at_s: 1, flood: {customer: c-0, pps: 20000, kind: heavy}, for_s: 25}
  - {at_s: 2, slow: {nodes: [host-1], percent: 80}, for_s: 24}
  - {at_s: 10, move: {customer: c-0, to: host-1}}
  - {at_s: 14, kill: [io-1], for_s: 2}
  - {at_s: 24, kill: [io-0], for_s: 2}
run_s: 30
expect: {moves_failed: 0}
