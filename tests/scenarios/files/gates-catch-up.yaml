# Gates with many light customers are overloaded for 2 s. They must then catch up, although the load goes on.
name: gates-catch-up
seed: 1
fleet: {controllers: 1, io_nodes: 2, hosts: 4}
customers:
  - {group: branch, count: 200, routes: 20, sessions: 3}
load: {pps: 100000, sizes: imix, customer_skew: 0.5}
lab: {probe_ms: 200}
steps:
  - {at_s: 1, slow: {nodes: [io-0, io-1], percent: 60}, for_s: 2}
  - {at_s: 6, undrain: [host-3]}  # does nothing; from here on no packet may be lost
run_s: 8
expect: {session_resets: 0, gate_failovers: 0, steps.1.packets_lost: 0}
