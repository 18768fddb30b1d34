# The one host that is left cannot hold every table. It must keep within its memory, serve the customers that it had,
# and withdraw the routes that it cannot take in; all comes back with the other hosts.
name: no-room
fleet: {controllers: 1, io_nodes: 1, hosts: 8, host_memory_mb: 160}
customers:
  - {group: resident, count: 4, routes: 500, sessions: 4, start_on: [host-0]}
  - {group: large, count: 20, routes: 200000, sessions: 4, full_feeds: 1, from_backbone: 0}
load: {pps: 1000, churn_per_s: 20}
steps:
  - {at_s: 1, kill: [host-1, host-2, host-3, host-4, host-5, host-6, host-7], for_s: 25}
run_s: 30
expect: {groups.resident.session_resets: 0, longest_stale_s: 40}
expect_at_least: {backbone_withdrawals: 200000}
