# A quarter of site-small-machines.yaml, for 25 machines.
name: quarter-site-small-machines
seed: 1
fleet: {sites: 1, controllers: 3, io_nodes: 6, hosts: 9, host_memory_mb: 3072, backbone: borders}
customers:
  - {group: branch, count: 569, routes: {min: 50, max: 20000, skew: 0.8}, sessions: 30, ipv6: 0.1}
  - {group: chain, count: 25, routes: {min: 50, max: 5000, skew: 0.8}, sessions: 30}
  - {group: regional, count: 25, routes: {min: 5000, max: 300000, skew: 1.0}, sessions: 30, ipv6: 0.1}
  - {group: full, count: 6, routes: 900000, sessions: 30, from_backbone: 0.9}
bgp: {hold_s: 9}
load: {pps: 500000, ramp_s: 40, sizes: 128, customer_skew: 0.8, prefix_skew: 1.0, churn_per_s: 1250, config_changes_per_s: 5}
lab: {linger_us: 4000}
steps:
  - {at_s: 50, undrain: [host-0]}
  - {at_s: 80, kill: [host-3, leader], for_s: 20}
  - {at_s: 130, patch_all: {at_once: 1}}
run_s: 180
expect: {session_resets: 0, backbone_updates: 0, worst_loss_window_ms: 50, patch_all_s: 600}
