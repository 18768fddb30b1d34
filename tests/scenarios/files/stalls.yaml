# Routing waits for a stalled shadow only briefly, and hosts that all stall, as under overload, lose no session.
name: stalls
fleet: {controllers: 1, io_nodes: 2, hosts: 4}
customers:
  - {group: one, count: 1, routes: 2000, sessions: 4, start_on: [host-0]}
  - {group: rest, count: 8, routes: 500, sessions: 4}
load: {pps: 2000, churn_per_s: 200}
steps:
  - {at_s: 1, pause: ["backup-of:one-0"], for_s: 4}
  - {at_s: 8, pause: [host-0, host-1, host-2, host-3], for_s: 0.25}
  - {at_s: 8.4, pause: [host-0, host-1, host-2, host-3], for_s: 0.25}
  - {at_s: 8.8, pause: [host-0, host-1, host-2, host-3], for_s: 0.25}
  - {at_s: 10, pause: [host-0, host-1, host-2, host-3], for_s: 0.7}
  - {at_s: 10.8, pause: [host-0, host-1, host-2, host-3], for_s: 0.7}
  - {at_s: 11.6, pause: [host-0, host-1, host-2, host-3], for_s: 0.7}
run_s: 15
expect: {session_resets: 0, backbone_updates: 0, steps.0.route_delay_max_ms: 1000}
