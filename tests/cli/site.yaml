name: cli
seed: 1
fleet: {sites: 1, controllers: 3, io_nodes: 2, hosts: 3}
customers:
  - {group: branch, count: 4, routes: 1200, sessions: 4, md5: 1.0, start_on: [host-0, host-1]}
bgp: {hold_s: 30}
load: {pps: 200}
run_s: 10
