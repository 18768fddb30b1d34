# A gate and a host are both silent, so their customers wait until the operator says that they are gone.
name: fence
fleet: {controllers: 1, io_nodes: 2, hosts: 3}
customers:
  - {group: branch, count: 4, routes: 200, sessions: 4, start_on: [host-0]}
load: {pps: 1000}
steps:
  - {at_s: 0, drain: [io-1]}
  - {at_s: 3, undrain: [io-1]}
  - {at_s: 4, partition: [[host-0, io-0], [others]]}
  - {at_s: 7, kill: [host-0, io-0]}
  - {at_s: 7, fence: [host-0, io-0]}
run_s: 14
expect: {recovery_s: 9}
expect_at_least: {worst_gap_ms: 2900}
