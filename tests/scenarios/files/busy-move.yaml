# A flood keeps its owner busy, which has long stopped waiting for its slow shadow. The target of its move is slower than the owner too.
name: busy-move
fleet: {controllers: 1, io_nodes: 2, hosts: 3, backbone: direct}
customers:
  - {group: c, count: 1, routes: 50000, sessions: 4, start_on: [host-0]}
load: {pps: 500}
steps:
  - {at_s: 1, flood: {customer: c-0, pps: 20000, kind: heavy}, for_s: 39}
  - {at_s: 1, slow: {nodes: ["backup-of:c-0"], percent: 80}, for_s: 4}
  - {at_s: 5, slow: {nodes: [host-2], percent: 80}, for_s: 35}
  - {at_s: 6, drain: [host-0]}
run_s: 40
expect: {session_resets: 0, moves_failed: 0, drain_s: 32}
