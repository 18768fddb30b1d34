# Customers share VNIs by one tag or two, and have rates. Their hosts and gates are drained, and then killed.
name: shared-vnis
fleet: {controllers: 1, io_nodes: 2, hosts: 3, backbone: borders}
customers:
  - {group: vlan, count: 4, tags: 1, rate_kbps: 100000, ipv6: 0.2}
  - {group: qinq, count: 4, tags: 2, rate_kbps: 100000, bfd: 0.5}
  - {group: untagged, count: 2}
load: {pps: 2000, framing: plain, churn_per_s: 50}
steps:
  - {at_s: 1, drain: [host-0]}
  - {at_s: 3, undrain: [host-0]}
  - {at_s: 4, drain: [io-0]}
  - {at_s: 8, undrain: [io-0]}
  - {at_s: 12, kill: ["host-of:vlan-0"], for_s: 2}
  - {at_s: 16, kill: ["io-of:qinq-0"], for_s: 2}
run_s: 22
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0}
