# Partitions and a lossy link.
name: network
fleet: {controllers: 3, io_nodes: 3, hosts: 3, racks: 3}
customers:
  - {group: branch, count: 9, routes: 300, sessions: 4}
load: {pps: 2000, churn_per_s: 50, config_changes_per_s: 2}
steps:
  - {at_s: 1, partition: [[controller-0, controller-1], [others]], for_s: 4}
  - {at_s: 8, partition: [["host-of:branch-0"], [others]], one_way: true, for_s: 2}
  - {at_s: 13, loss: {nodes: [io-0], percent: 5}, for_s: 2}
  - {at_s: 17, partition: [[rack-0], [others]], for_s: 5}
run_s: 26
expect: {steps.0.packets_lost: 0, steps.0.session_resets: 0, steps.1.session_resets: 0}
# The faults must have had an effect. Step 1 may lose nothing, but its customers need new shadows.
expect_at_least: {steps.1.bytes_copied: 1, steps.2.packets_lost: 20}
