# Routers that read slowly, sign with MD5 and know no graceful restart. Their sandboxes move, fail over and lose every copy; so do the reflectors.
name: old-routers
seed: 1
fleet: {controllers: 3, io_nodes: 2, hosts: 5, backbone: borders}
customers:
  - {group: slow, count: 6, routes: 40000, sessions: 8, full_feeds: 6, slow_readers: 0.5, md5: 1.0, graceful_restart: 0, start_on: [host-0]}
  - {group: mixed, count: 20, routes: {min: 50, max: 5000, skew: 0.6}, sessions: 6, slow_readers: 0.3, md5: 0.5, graceful_restart: 0.5}
load: {pps: 10000, prefix_skew: 1.0, churn_per_s: 1000, config_changes_per_s: 2}
steps:
  - {at_s: 1, flap: {customer: slow-0, share: 0.8}}
  - {at_s: 2, drain: [host-0]}
  - {at_s: 6, undrain: [host-0]}
  - {at_s: 8, kill: ["host-of:slow-1"], for_s: 2}
  - {at_s: 14, kill: [reflector-0], for_s: 3}
  - {at_s: 15, move: {customer: slow-2}}
  - {at_s: 24, pause: [reflector-1, customers], for_s: 2}
  - {at_s: 30, kill: ["host-of:slow-3", "backup-of:slow-3"], for_s: 4}
run_s: 45
expect: {steps.1.session_resets: 0, steps.1.packets_lost: 0, steps.3.session_resets: 0, steps.6.session_resets: 0, longest_stale_s: 60, recovery_s: 45}
