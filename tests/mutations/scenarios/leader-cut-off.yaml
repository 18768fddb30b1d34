# The leader loses its majority while config keeps changing, and the operator still reaches it.
name: leader-cut-off
fleet: {controllers: 3, io_nodes: 2, hosts: 3}
customers:
  - {group: branch, count: 6, routes: 50, sessions: 4}
load: {pps: 500, config_changes_per_s: 20}
steps:
  - {at_s: 2, partition: [[leader], [others]], for_s: 4}
run_s: 12
