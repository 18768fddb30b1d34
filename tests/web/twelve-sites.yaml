name: web-fleet
seed: 1
fleet: {sites: 12, controllers: 1, io_nodes: 1, hosts: 3}
customers:
  - {group: branch, count: 2, routes: 120, sessions: 4}
bgp: {hold_s: 30}
load: {pps: 100}
run_s: 10
