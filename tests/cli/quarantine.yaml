name: quarantine
seed: 1
fleet: {sites: 1, controllers: 3, io_nodes: 2, hosts: 5}
customers:
  - {group: branch, count: 10, routes: 200, sessions: 4}
bgp: {hold_s: 30}
load: {pps: 200}
run_s: 10
