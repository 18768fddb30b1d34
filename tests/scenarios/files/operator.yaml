# Everything that an operator does, and every key of a group.
name: operator
fleet: {controllers: 3, io_nodes: 2, hosts: 4, racks: 2, host_memory_mb: 1024, cores_per_node: 1}
customers:
  - group: plain
    count: 6
    routes: {min: 20, max: 500, skew: 1.0}
    sessions: {min: 3, max: 6, skew: 1.0}
    start_on: [host-0, host-1]
  - group: fancy
    count: 3
    routes: 2000
    sessions: 6
    full_feeds: 2
    from_backbone: 0.5
    ipv6: 0.3
    graceful_restart: 0.5
    slow_readers: 0.25
    weight: 3
    policy_terms: 10
    md5: 0.5
    hold_s: 6
bgp: {hold_s: 9}
load: {pps: 2000, sizes: 200, framing: plain, customer_skew: 1.1, prefix_skew: 1.0, churn_per_s: 50, config_changes_per_s: 4}
steps:
  - {at_s: 0, move: {customer: plain-0, to: host-3}}
  - {at_s: 1, move: {customer: fancy-0}}
  - {at_s: 1.5, move: {customer: fancy-1, to: "any:io"}}
  - {at_s: 2, drain: ["host-of:plain-1", "io-of:plain-1"]}
  - {at_s: 2, flap: {customer: fancy-2, share: 0.5}}
  - {at_s: 5, undrain: [site-0]}
  - {at_s: 5.5, provision: {group: plain, add: 2}}
  - {at_s: 7, provision: {group: fancy, remove: 1}}
  - {at_s: 8, move: {customer: plain-7}}
  - {at_s: 9, fence: [host-2], may_be_refused: true}
run_s: 10
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, packets_lost: 0}
expect_at_least: {moves: 5, config_acked: 30}
