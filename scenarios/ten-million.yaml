# A host and an I/O node are drained under 10 million packets/s of standard VXLAN. It needs root and 32 cores.
name: ten-million
seed: 1
fleet: {controllers: 3, io_nodes: 4, hosts: 4, port: xdp, io_cores: 3, backbone: borders}
customers:
  - {group: branch, count: 200, routes: {min: 50, max: 5000, skew: 1.0}, sessions: 6, ipv6: 0.1}
  - {group: full, routes: 900000, sessions: 4, from_backbone: 0.9}
bgp: {hold_s: 9}
load: {pps: 10000000, sizes: imix, framing: plain, customer_skew: 0.6, prefix_skew: 1.0, ramp_s: 2, churn_per_s: 1000}
steps:
  - {at_s: 5, drain: [host-0]}
  - {at_s: 15, drain: [io-0]}
run_s: 25
expect: {session_resets: 0, backbone_updates: 0, packets_lost: 0}
