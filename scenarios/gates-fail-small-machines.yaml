# For 20 one-core machines. I/O nodes are cut off, and lose their power, from outside: see docs/guarantees.md.
name: gates-fail-small-machines
seed: 1
fleet: {sites: 1, controllers: 3, io_nodes: 5, hosts: 7, backbone: borders}
customers:
  - {group: branch, count: 200, routes: {min: 50, max: 5000, skew: 0.9}, sessions: 6, ipv6: 0.1, bfd: 0.5}
  - {group: large, count: 2, routes: 200000, sessions: 5}
bgp: {hold_s: 9}
load: {pps: 40000, sizes: 128, customer_skew: 1.0, churn_per_s: 300, config_changes_per_s: 2}
lab: {probe_ms: 10}
run_s: 150
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, packets_duplicated: 0, config_lost: 0}
expect_at_least: {gate_failovers: 60}
