# The customers of crash-80.yaml on one-core machines, with smaller packets and more I/O nodes. Destroy the machine of host-0
# at about 10 s, and tell `perch-lab report --faults` when.
name: crash-80-small-machines
seed: 1
fleet: {sites: 1, controllers: 3, io_nodes: 8, hosts: 8, backbone: borders}
customers:
  - {group: branch, count: 69, routes: {min: 50, max: 50000, skew: 0.6}, sessions: 30, from_backbone: 0, start_on: [host-0]}
  - {group: full, count: 11, routes: 900000, sessions: 30, from_backbone: 0, start_on: [host-0]}
  - group: neighbour
    count: 300
    routes: {min: 50, max: 50000, skew: 0.7}
    sessions: 30
    start_on: [host-1, host-2, host-3, host-4, host-5, host-6, host-7]
bgp: {hold_s: 9}
load: {pps: 480000, sizes: 128, customer_skew: 1.1, prefix_skew: 1.0, churn_per_s: 5000, config_changes_per_s: 5}
lab: {linger_us: 4000}
run_s: 70
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, worst_gap_ms: 200, recovery_s: 30}
