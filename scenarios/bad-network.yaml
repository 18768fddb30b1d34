# Links that lose packets or work one way only, during drains; then a rack is cut off, and another loses power.
name: bad-network
seed: 1
fleet: {controllers: 3, io_nodes: 3, hosts: 6, racks: 3, backbone: borders}
customers:
  - {group: branch, count: 60, routes: {min: 50, max: 20000, skew: 0.7}, sessions: 5, ipv6: 0.2}
  - {group: large, count: 2, routes: 200000, sessions: 4, start_on: [host-0]}
load: {pps: 20000, sizes: 256, customer_skew: 1.1, churn_per_s: 500, config_changes_per_s: 5}
steps:
  - {at_s: 1, loss: {nodes: [host-0, io-1, controller-0], percent: 5}, for_s: 7}
  - {at_s: 2, drain: [host-0]}
  - {at_s: 10, undrain: [host-0]}
  - {at_s: 12, partition: [[host-1], [others]], one_way: true, for_s: 4}
  - {at_s: 19, partition: [[others], [io-2]], one_way: true, for_s: 4}
  - {at_s: 26, partition: [[leader], [others]], one_way: true, for_s: 6}
  - {at_s: 27, drain: [host-2]}
  - {at_s: 34, undrain: [host-2]}
  - {at_s: 36, partition: [[rack-1], [others]], for_s: 6}
  - {at_s: 47, kill: [rack-2], for_s: 4}
run_s: 55
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, worst_gap_ms: 4000, steps.5.packets_lost: 0, steps.6.packets_lost: 0}
