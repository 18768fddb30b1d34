name: silent-host
seed: 1
fleet: {controllers: 1, io_nodes: 2, hosts: 3}
customers:
  - {group: c, count: 10, routes: 200, sessions: 3, start_on: [host-0]}
load: {pps: 20000}
steps:
  - {at_s: 2, pause: [host-0], for_s: 2}
run_s: 6
