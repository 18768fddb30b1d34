# Two sites with a VPN across them; every process is restarted under load.
name: patch
fleet: {sites: 2, controllers: 3, io_nodes: 2, hosts: 3}
customers:
  - {group: local, count: 3, routes: 200, sessions: 4}
  - {group: chain, count: 2, routes: 100, sessions: 4, span_sites: 2, ipv6: 0.2}
load: {pps: 1000, churn_per_s: 20, config_changes_per_s: 2}
steps:
  - {at_s: 1, move: {customer: site-1/chain-0}}
  - {at_s: 2, patch_all: {at_once: 1, roles: [host, io, controller]}}
run_s: 3
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, packets_lost: 0}
expect_at_least: {moves: 20, patch_all_s: 1, steps.1.sites.0.moves: 10, steps.1.sites.1.patch_all_s: 1, sites.1.crossing_sent: 100,
                  sites.1.drain_s: 0.001, sites.1.busiest_cores.controller: 0.001}
