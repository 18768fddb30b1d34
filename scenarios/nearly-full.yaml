# The hosts have little room. One can be drained, a second cannot; then one dies, and more customers come.
# The large tables are uneven, and with every seed fill four hosts to 97%. Drawn at random, they may not fit at all.
name: nearly-full
seed: 1
fleet: {controllers: 3, io_nodes: 2, hosts: 5, host_memory_mb: 200, backbone: borders}
customers:
  - {group: large-a, count: 1, routes: 200000, sessions: 4, from_backbone: 0.8}
  - {group: large-b, count: 1, routes: 208000, sessions: 4, from_backbone: 0.8}
  - {group: large-c, count: 1, routes: 217000, sessions: 4, from_backbone: 0.8}
  - {group: large-d, count: 1, routes: 228000, sessions: 4, from_backbone: 0.8}
  - {group: large-e, count: 1, routes: 240000, sessions: 4, from_backbone: 0.8}
  - {group: large-f, count: 1, routes: 254000, sessions: 4, from_backbone: 0.8}
  - {group: large-g, count: 1, routes: 268000, sessions: 4, from_backbone: 0.8}
  - {group: large-h, count: 1, routes: 284000, sessions: 4, from_backbone: 0.8}
  - {group: large-i, count: 1, routes: 302000, sessions: 4, from_backbone: 0.8}
  - {group: large-j, count: 1, routes: 323000, sessions: 4, from_backbone: 0.8}
  - {group: large-k, count: 1, routes: 348000, sessions: 4, from_backbone: 0.8}
  - {group: large-l, count: 1, routes: 400000, sessions: 4, from_backbone: 0.8}
  - {group: small, count: 50, routes: {min: 50, max: 2000, skew: 1}, sessions: 4}
load: {pps: 20000, customer_skew: 1.0, churn_per_s: 1000, config_changes_per_s: 2}
steps:
  - {at_s: 2, drain: [host-0]}
  - {at_s: 10, drain: [host-1, host-2], may_be_refused: true}
  - {at_s: 20, undrain: [host-1, host-2]}
  - {at_s: 23, kill: [host-3], for_s: 6}
  - {at_s: 24, provision: {group: small, add: 20}}
  - {at_s: 30, undrain: [host-0]}
run_s: 38
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, steps.0.packets_lost: 0, steps.1.packets_lost: 0, worst_gap_ms: 1000}
expect_at_least: {peak_mb.host: 140}
# Each of the borders' four copies counts 62 MB. A host offers 1/1.1 of its memory, and is filled to 85% of that.
# So with 81 MB more, four hosts are as full as without borders.
with_borders: {host_memory_mb: 281}
