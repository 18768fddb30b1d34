# The site of docs/tutorial.md: one customer with two offices, and no backbone.
site:
  name: tutorial
  asn: 64500
  core: {vni: 100, switches: [192.0.2.21], subnet: 100.64.0.0/16, sandbox_addresses: 100.64.128.0/17, mtu: 1450}
customers:
  - name: acme
    preferred_host: host-0
    circuits:
      - {name: london, vni: 1001, switches: [192.0.2.21], addresses: [10.0.1.1/30], mtu: 1450}
      - {name: paris, vni: 1002, switches: [192.0.2.22], addresses: [10.0.2.1/30], mtu: 1450}
    neighbours:
      - {address: 10.0.1.2, asn: 65001, import_policy: all, export_policy: all}
      - {address: 10.0.2.2, asn: 65002, import_policy: all, export_policy: all}
    policies:
      - {name: all, terms: [{action: accept}]}
