# IPv6 tables under long policies, with full-sized packets in plain VXLAN. I/O nodes drain, pause and die.
name: mostly-ipv6
seed: 1
fleet: {controllers: 1, io_nodes: 3, hosts: 3, cores_per_node: 2, backbone: borders}
customers:
  - {group: large, count: 2, routes: 150000, sessions: 6, ipv6: 0.95, policy_terms: 200, from_backbone: 0.5}
  - {group: pure, count: 20, routes: {min: 1, max: 3000, skew: 0.4}, sessions: 5, ipv6: 1.0, md5: 0.5}
  - {group: island, count: 5, routes: 100, sessions: 4, ipv6: 0.9, from_backbone: 0, full_feeds: 0}
load: {pps: 10000, sizes: 1500, framing: plain, customer_skew: 1.1, prefix_skew: 0.5, churn_per_s: 1000, config_changes_per_s: 3}
steps:
  - {at_s: 2, flap: {customer: large-0, share: 1.0}}
  - {at_s: 2.2, drain: ["host-of:large-0", "io-of:large-0"]}
  - {at_s: 9, undrain: ["any:host", "any:io"]}
  - {at_s: 12, move: {customer: large-1, to: "any:io"}}
  - {at_s: 14, pause: ["io-of:large-1"], for_s: 3}
  - {at_s: 21, kill: ["io-of:pure-0", "host-of:pure-0"], for_s: 3}
run_s: 28
# Nobody can vouch for a shadow whose gate and owner died together, so the last step restarts sessions gracefully.
expect: {steps.1.session_resets: 0, steps.3.session_resets: 0, steps.4.session_resets: 0, backbone_withdrawals: 0,
         steps.1.packets_lost: 0, steps.3.packets_lost: 0, worst_gap_ms: 4000}
