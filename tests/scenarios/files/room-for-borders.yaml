# No customer would fit these hosts without the memory that `with_borders` gives them.
name: room-for-borders
fleet: {controllers: 1, io_nodes: 1, hosts: 2, host_memory_mb: 1, backbone: borders}
customers:
  - {group: shop, count: 1, routes: 100, sessions: 3}
run_s: 1
with_borders: {host_memory_mb: 1024}
