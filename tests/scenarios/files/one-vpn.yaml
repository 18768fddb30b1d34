# A VPN whose members each have a route to every other is patched a rack at a time.
name: one-vpn
seed: 1
fleet: {controllers: 1, io_nodes: 3, hosts: 3, racks: 3, backbone: borders}
customers:
  - {group: office, count: 40, routes: 10, sessions: 3, one_vpn: true}
load: {pps: 2000, churn_per_s: 50, config_changes_per_s: 1}
lab: {probe_ms: 50}
steps:
  - {at_s: 1, patch_all: {by: rack, roles: [host, io]}}
run_s: 3
expect: {session_resets: 0, backbone_updates: 0, packets_lost: 0, repairs: 0}
expect_at_least: {moves: 80}
