# A reflector restarts, and is fed every table at once by hosts that have no room for an index of them.
name: feeds-on-a-full-host
fleet: {controllers: 1, io_nodes: 1, hosts: 2, host_memory_mb: 160}
customers:
  - {group: large, count: 5, routes: 280000, sessions: 3, full_feeds: 0, from_backbone: 0}
steps:
  - {at_s: 0.5, kill: [reflector-0], for_s: 0.5}
run_s: 2
expect: {peak_mb.host: 120}
expect_at_least: {session_resets: 5}
