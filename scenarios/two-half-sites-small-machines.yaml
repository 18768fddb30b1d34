# Two sites of half the size, as loaded as those of four-sites-small-machines.yaml, for 85 machines. One is cut off while both are patched.
name: two-half-sites-small-machines
seed: 1
fleet: {sites: 2, controllers: 3, io_nodes: 13, hosts: 17, host_memory_mb: 3072, backbone: borders}
customers:
  - {group: branch, count: 1088, routes: {min: 50, max: 20000, skew: 0.8}, sessions: 30, ipv6: 0.1}
  - {group: chain, count: 100, routes: {min: 50, max: 5000, skew: 0.8}, sessions: 30, span_sites: 2}
  - {group: regional, count: 50, routes: {min: 5000, max: 300000, skew: 1.0}, sessions: 30, ipv6: 0.1}
  - {group: full, count: 12, routes: 900000, sessions: 30, from_backbone: 0.9}
bgp: {hold_s: 9}
load: {pps: 1000000, ramp_s: 40, sizes: 128, customer_skew: 0.8, prefix_skew: 1.0, churn_per_s: 2500, config_changes_per_s: 5}
lab: {linger_us: 8000}
steps:
  - {at_s: 50, patch_all: {at_once: 1}}
  - {at_s: 60, partition: [[site-1], [others]], for_s: 30}
run_s: 110
expect: {session_resets: 0, backbone_updates: 0, worst_loss_window_ms: 50, patch_all_s: 600}
