# One customer with 500 sessions, all sent the whole table. It moves in the middle of a flap, changes its gate, and loses its host.
name: hub
seed: 1
fleet: {sites: 1, controllers: 3, io_nodes: 2, hosts: 4, cores_per_node: 1, backbone: borders}
customers:
  - {group: hub, count: 1, routes: 10000, sessions: 500, full_feeds: 498, weight: 10, md5: 0.2, bfd: 0.2, ipv6: 0.1, start_on: [host-0]}
  - {group: spoke, count: 20, routes: {min: 50, max: 500, skew: 1.2}, sessions: {min: 3, max: 40, skew: 1}}
bgp: {hold_s: 9}
load: {pps: 20000, sizes: imix, framing: bundled, prefix_skew: 1.0, churn_per_s: 100, config_changes_per_s: 2}
steps:
  - {at_s: 3, flap: {customer: hub-0, share: 0.5}}
  - {at_s: 3.2, move: {customer: hub-0, to: host-1}}
  - {at_s: 10, drain: ["io-of:hub-0"]}
  - {at_s: 14, undrain: ["any:io"]}
  - {at_s: 17, flap: {customer: hub-0, share: 0.3}}
  - {at_s: 17.3, kill: ["host-of:hub-0"], for_s: 5}
  - {at_s: 26, kill: ["io-of:hub-0"], for_s: 3}
run_s: 32
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, worst_gap_ms: 1000, drain_s: 5,
         steps.1.packets_lost: 0, steps.2.packets_lost: 0}
expect_at_least: {config_acked: 50, moves: 2}
