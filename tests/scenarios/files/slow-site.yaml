# One site of scenarios/fleet-on-one-machine.yaml, which its test plays on one core. Nothing fails, so nothing may be failed over or repaired.
name: slow-site
fleet: {controllers: 1, io_nodes: 2, hosts: 34}
customers:
  - {group: branch, count: 1000, routes: 30, sessions: 30}
bgp: {hold_s: 90}
load: {pps: 2000, churn_per_s: 50}
lab: {probe_ms: 200}
run_s: 10
expect: {session_resets: 0, start_resets: 0, gate_failovers: 0, repairs: 0}
