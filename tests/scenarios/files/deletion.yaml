# Customers are deleted just as their owner, and then their gate, is cut off. Their peers must still be told.
name: deletion
fleet: {controllers: 1, io_nodes: 2, hosts: 3}
customers:
  - {group: branch, count: 3, routes: 100, sessions: 4}
load: {pps: 1000}
steps:
  - {at_s: 1, partition: [["host-of:branch-2"], [others]], for_s: 4}
  - {at_s: 1.05, provision: {group: branch, remove: 1}}
  - {at_s: 8, partition: [["io-of:branch-1"], [customers, reflector-0, reflector-1]], for_s: 2}
  - {at_s: 8.05, provision: {group: branch, remove: 1}}
run_s: 16
expect: {longest_stale_s: 10}
