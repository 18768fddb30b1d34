# gates-fail-small-machines.yaml, with the faults of both runs that docs/guarantees.md lists for it as steps.
# A machine without power refuses no connection, so each loss of power is a cut, and a kill behind it.
name: gates-fail-on-one-machine
seed: 1
fleet: {sites: 1, controllers: 3, io_nodes: 5, hosts: 7, backbone: borders}
customers:
  - {group: branch, count: 200, routes: {min: 50, max: 5000, skew: 0.9}, sessions: 6, ipv6: 0.1, bfd: 0.5}
  - {group: large, count: 2, routes: 200000, sessions: 5}
bgp: {hold_s: 9}
load: {pps: 40000, sizes: 128, customer_skew: 1.0, churn_per_s: 300, config_changes_per_s: 2}
lab: {probe_ms: 10}
steps:
  - {at_s: 10, partition: [[io-0], [others]], for_s: 20}
  - {at_s: 15, kill: [io-0], for_s: 15}
  - {at_s: 40, partition: [[io-1], [customers, reflector-0, reflector-1]], for_s: 20}
  - {at_s: 72, pause: [controller-0, controller-1, controller-2], for_s: 15}
  - {at_s: 75, partition: [[io-2], [others]], for_s: 20}
  - {at_s: 75.05, kill: [io-2], for_s: 20}
  - {at_s: 110, pause: [controller-0, controller-1, controller-2], for_s: 15}
  - {at_s: 113, partition: [[io-3], [others]], for_s: 20}
  - {at_s: 118, kill: [io-3], for_s: 15}
run_s: 150
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, packets_duplicated: 0, config_lost: 0}
expect_at_least: {gate_failovers: 60}
