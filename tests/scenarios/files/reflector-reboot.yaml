# scenarios/reflector-reboot.yaml with a twentieth of the customers, for its twin on slow cores.
name: reflector-reboot
seed: 1
fleet: {controllers: 1, io_nodes: 2, hosts: 4}
customers:
  - {group: branch, count: 350, routes: 20, sessions: 4, bfd: 0.3}
load: {pps: 4000, sizes: 128, churn_per_s: 10}
lab: {probe_ms: 200}
steps:
  - {at_s: 2, partition: [[reflector-0], [others]], for_s: 12}
  - {at_s: 13.5, drain: [host-0]}
  - {at_s: 16, undrain: [host-3]}  # does nothing; from here on no packet may be lost
run_s: 24
expect: {session_resets: 350, gate_failovers: 0, repairs: 0, delay_p99_us: 20000, steps.2.packets_lost: 0}
