# Two strangers that shared a service reached each other through its sandbox, and one could take the other's packets

Bug V23. Fixed. Effect: isolation.

**Found by** a tester.

**How it showed.** `acme` and `bank` each shared a target of their own with `service`. When bank's router announced a longer prefix within the service's subnet, it got all of acme's packets for the service.
When the service offered a default route or an aggregate, acme and bank reached each other, past the service's ACLs and its firewall.

**Cause.** A packet from under the sandbox's label was looked up in the whole table, imported routes included, and could be labelled again. Nobody had been offered those routes.

**Fix.** Such a packet takes the longest match among the customer's own paths: connected, static, or from its routers, even one that has lost to another PE's. To drop it instead would let bank black-hole the service.
It still goes on to another PE within one VPN, as when a dual-homed prefix has failed over and the sender has yet to hear. For that the longest match of all must carry every target that the customer uses,
so that the sender was offered it too. And the sending PE must be the next hop of a route in the table, which shuts out a former partner that still has the label. Both ways through the forwarder, and `perch trace`, use `Table::lookup_from_backbone`.

**Test.** `tests/forwarding/strangers_test.cc`.

**Cost.** No format or config changes. Other packets pay one comparison. One from the backbone whose longest match leads to a PE pays a second search; see [V24](packets-search-all-paths.md).

- A hub's sandbox no longer turns packets round between its spokes. They follow the hub's default or aggregate to its router, which may send them back. If that route discards, they are dropped: such spokes must import each other's target.
- Where a dual-homed prefix's routes lack a target that the sandbox uses, as between two spokes, packets that reach the PE that has lost it are not sent on. They are lost until the withdrawal reaches the sender.
  So are those of a PE that offers us no route or tunnels from another address than its next hop, and all while the table is being revised after a change of config.
- In those cases a packet that reaches a backup PE leaves by the backup's circuit, where it went on to the primary.

**Limits.** What the service imports still steers its own packets, and its choice of best path. A partner that announces the very prefix of the service's router, with a better path, makes the service withdraw it.
One that announces another partner's prefix gets the service's packets for it. Only the service's `vpn.import_policy` can say which prefixes are whose.
