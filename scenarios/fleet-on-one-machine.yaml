# fleet.yaml as 468 processes on one machine of 32 cores and 40 GB: all its sites, hosts, customers and sessions.
# Cut to fit: tables, traffic and the I/O nodes that it needed; the hold time, as keepalives every 3 s alone would
# take more than the machine; how often a customer is probed; and how many sites start or are patched together.
name: fleet-on-one-machine
seed: 1
fleet: {sites: 12, controllers: 3, io_nodes: 2, hosts: 34, host_memory_mb: 3072, backbone: borders}
customers:
  - {group: branch, count: 2275, routes: {min: 30, max: 200, skew: 0.8}, sessions: 30, ipv6: 0.1}
  - {group: chain, count: 100, routes: {min: 30, max: 100, skew: 0.8}, sessions: 30, span_sites: 4}
  - {group: regional, count: 100, routes: {min: 200, max: 3000, skew: 1.0}, sessions: 30, ipv6: 0.1, full_feeds: 2}
  - {group: full, count: 25, routes: 9000, sessions: 30, from_backbone: 0.9}
bgp: {hold_s: 90}
load: {pps: 5000, sizes: 128, customer_skew: 0.8, prefix_skew: 1.0, churn_per_s: 50, config_changes_per_s: 1}
lab: {linger_us: 5000, probe_ms: 20, sites_at_once: 2}
steps:
  - {at_s: 20, kill: [site-1/host-3, site-5/host-7, site-9/leader], for_s: 20}
  - {at_s: 70, patch_all: {at_once: 2}}
run_s: 120
expect: {session_resets: 0, backbone_updates: 0, worst_loss_window_ms: 50, patch_all_s: 600, start_resets: 0, start_hold_expiries: 0}
