name: web
seed: 1
fleet: {sites: 2, controllers: 1, io_nodes: 2, hosts: 3}
customers:
  - {group: branch, count: 30, routes: 120, sessions: 4}
bgp: {hold_s: 30}
load: {pps: 600}
run_s: 10
