# Nodes of every role run for half of the time while a host is drained. Then a firewall rejects.
name: slow-and-rejected
fleet: {controllers: 3, io_nodes: 2, hosts: 3}
customers:
  - {group: branch, count: 6, routes: 100, sessions: 4}
  - {group: voice, count: 2, routes: 50, sessions: 4, bfd: 1, bfd_ms: 500}
load: {pps: 1000, churn_per_s: 20, config_changes_per_s: 2}
steps:
  - {at_s: 0.5, slow: {nodes: [leader, io-0, host-0, reflector-0, customers], percent: 50}, for_s: 2}
  - {at_s: 1, slow: {nodes: [host-0], percent: 20}, for_s: 1}
  - {at_s: 1, drain: [host-0]}
  - {at_s: 4, partition: [[controller-0], [others]], reject: true, for_s: 2}
run_s: 7
expect: {session_resets: 0, repairs: 0, gate_failovers: 0, false_health_s: 0}
