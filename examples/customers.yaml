# A site and two customers. docs/config.md describes every key.
#
#   perch apply -f examples/customers.yaml --wait

site:
  name: ams
  asn: 64500
  core:
    vni: 100
    switches: [192.0.2.10, 192.0.2.11]
    subnet: 100.64.0.0/16
    sandbox_addresses: 100.64.128.0/17
    gateways: [100.64.0.3, 100.64.0.4]
    remote_subnets: [10.255.0.0/24]  # where other sites and PEs are
  borders:
    peers: [{address: 10.255.0.1}, {address: 10.255.0.2}]  # your reflectors, for VPNs with offices on other PEs

customers:
  # The least that routes: one circuit, one router, and a policy, as no policy means no routes.
  - name: bakery
    circuits:
      - {name: shop, vni: 1001, switches: [192.0.2.20], addresses: [10.0.0.1/30]}
    neighbours:
      - {address: 10.0.0.2, asn: 65001, import_policy: all, export_policy: all}
    policies:
      - {name: all, terms: [{action: accept}]}

  # Two offices that share an AS number, with filters and protection. Its addresses may be the bakery's too.
  - name: acme
    vpn:
      import_targets: ["64500:2000", "64500:9"]  # its own routes, and a shared service's
      export_targets: ["64500:2000"]
      shared_targets:  # who else in this site may use a target; they must name acme too
        - {target: "64500:9", with: ["*"]}
      import_policy: from-vpn  # as anybody may send routes by that target
      backbone_filter: {max_as_path_length: 50, pass_attributes: [200], pass_extended_communities: ["0x4004"]}
    circuits:
      - name: head-office
        vni: 2001
        switches: [192.0.2.20, 192.0.2.21]
        addresses: [10.0.0.1/30, "2001:db8:1::1/64"]
        acl_in: no-telnet
        urpf: strict
        rate_kbps: 1000000
      - name: warehouse
        vni: 2002
        switches: [192.0.2.22]
        addresses: [10.0.0.5/30]
    neighbours:
      - &office
        address: 10.0.0.2
        asn: 65010
        families: [ipv4, ipv6]
        hold_s: 9
        import_policy: from-acme
        export_policy: to-acme
        as_override: true
        site_of_origin: "64500:1"
        max_prefix: {limit: 10000}
        md5_password: change me
        ttl_security: true
        bfd: {interval_ms: 100}
      - <<: *office
        address: 10.0.0.6
        families: [ipv4]
        site_of_origin: "64500:2"
        default_originate: true
    static_routes:
      - {prefix: 10.99.0.0/16, via: [10.0.0.6]}
      - {prefix: 10.66.0.0/16}  # discards
    max_paths: 2
    prefix_lists:
      - name: internal
        prefixes: [10.0.0.0/8 le 28, "2001:db8::/32 ge 48 le 64"]
    policies:
      - name: from-acme
        terms:
          - name: backup
            match: {communities: ["65010:80"]}
            set: {local_pref: 80, remove_communities: ["65010:80"]}
            action: next
          - name: own
            match: {prefix_list: internal, as_path: "^65010_"}
            set: {add_communities: ["64500:1:2000"]}
      - name: from-vpn
        terms:
          - {match: {tenants: [acme]}}
          - {match: {tenants: [payroll], prefixes: [198.51.100.0/24]}}
      - name: to-acme
        terms:
          - {match: {communities: [blackhole]}, action: reject}
          - {set: {med: 10}}
    acls:
      - name: no-telnet
        rules:
          - {action: deny, protocol: tcp, destination_port: 23}
          - {action: permit}
    limits: {routes: 50000, memory_mb: 64}
    expected_routes: 8000
