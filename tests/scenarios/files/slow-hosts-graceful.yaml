# Every host is short of CPU under heavy churn, and one crashes. Only that one's customers may need a repair.
# The verdict allows a reset only for one that was shown as unprotected, and its restart must be graceful.
name: slow-hosts-graceful
fleet: {controllers: 1, io_nodes: 2, hosts: 4}
customers:
  - {group: c, count: 40, routes: 5000, sessions: 4}
load: {pps: 2000, churn_per_s: 20000, config_changes_per_s: 2}
lab: {probe_ms: 50}
steps:
  - {at_s: 1, slow: {nodes: [host-0, host-1, host-2, host-3], percent: 95}, for_s: 30}
  - {at_s: 10, kill: [host-3]}
run_s: 32
# End-of-RIB sweeps routes whose return is still unread, up to 6,000. Restarts that are not graceful would sweep them all.
expect: {backbone_withdrawals: 20000, repairs: 40}
