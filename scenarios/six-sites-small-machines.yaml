# Half of fleet-small-machines.yaml, for 500 machines. Each site is the same, and so are the steps, but for the sites that they name.
name: six-sites-small-machines
seed: 1
fleet: {sites: 6, controllers: 3, io_nodes: 27, hosts: 34, host_memory_mb: 3072, backbone: borders}
customers:
  - {group: branch, count: 2275, routes: {min: 50, max: 20000, skew: 0.8}, sessions: 30, ipv6: 0.1}
  - {group: chain, count: 100, routes: {min: 50, max: 5000, skew: 0.8}, sessions: 30, span_sites: 4}
  - {group: regional, count: 100, routes: {min: 5000, max: 300000, skew: 1.0}, sessions: 30, ipv6: 0.1}
  - {group: full, count: 25, routes: 900000, sessions: 30, from_backbone: 0.9}
bgp: {hold_s: 9}
load: {pps: 2000000, ramp_s: 40, sizes: 128, customer_skew: 0.8, prefix_skew: 1.0, churn_per_s: 5000, config_changes_per_s: 5}
lab: {linger_us: 8000}
steps:
  - {at_s: 50, undrain: [host-0]}
  - {at_s: 80, kill: [site-1/host-3, site-5/host-7, site-4/leader], for_s: 20}
  - {at_s: 130, patch_all: {at_once: 2}}
  - {at_s: 170, partition: [[site-3], [others]], for_s: 30}
run_s: 230
expect: {session_resets: 0, backbone_updates: 0, worst_loss_window_ms: 50, patch_all_s: 600}
