# Every role is patched a rack at a time, and stays down for a while.
name: patch-by-rack
fleet: {controllers: 3, io_nodes: 5, hosts: 5, racks: 5}
customers:
  - {group: branch, count: 20, routes: {min: 50, max: 2000, skew: 1.0}, sessions: 4, bfd: 0.2}
load: {pps: 2000, churn_per_s: 50, config_changes_per_s: 1}
steps:
  - {at_s: 1, patch_all: {by: rack, reboot_s: 1}}
run_s: 5
expect: {session_resets: 0, backbone_updates: 0, packets_lost: 0}
expect_at_least: {patch_all_s: 5, moves: 40}
