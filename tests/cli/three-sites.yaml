name: cli-fleet
seed: 1
fleet: {sites: 3, controllers: 1, io_nodes: 2, hosts: 3}
customers:
  - {group: branch, count: 3, routes: 60, sessions: 4}
bgp: {hold_s: 60}
load: {pps: 60}
run_s: 10
