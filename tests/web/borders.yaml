name: web-borders
seed: 1
fleet: {sites: 1, controllers: 3, io_nodes: 2, hosts: 4, backbone: borders}
customers:
  - {group: branch, count: 4, routes: 120, sessions: 4, start_on: [host-0]}
bgp: {hold_s: 30}
load: {pps: 200}
run_s: 10
