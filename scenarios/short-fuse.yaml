# A 3 s hold time and BFD on every session, while every process of the site is patched; then a host dies and a gate stalls.
name: short-fuse
seed: 1
fleet: {controllers: 3, io_nodes: 3, hosts: 4, racks: 3, backbone: borders}
customers:
  - {group: edgy, count: 60, routes: {min: 50, max: 10000, skew: 0.7}, sessions: 8, bfd: 1.0, graceful_restart: 0}
  - {group: full, count: 1, routes: 500000, sessions: 6, bfd: 1.0, md5: 1.0}
  - {group: calm, count: 5, routes: 200, hold_s: 90}
bgp: {hold_s: 3}
load: {pps: 20000, sizes: 64, customer_skew: 1.1, churn_per_s: 500, config_changes_per_s: 5}
steps:
  - {at_s: 2, patch_all: {at_once: 2, roles: [host, io, controller]}}
  - {at_s: 25, kill: ["host-of:full-0"], for_s: 4}
  - {at_s: 32, pause: ["backup-of:full-0"], for_s: 4}
  - {at_s: 34, pause: ["any:io"], for_s: 0.3}
run_s: 42
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, steps.0.packets_lost: 0, patch_all_s: 23, worst_gap_ms: 1000}
