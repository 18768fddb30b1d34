# docs/runbook.md has an entry for each alert, under its name.
groups:
  - name: perch-config
    rules:
      - alert: PerchConfigNotInEffect
        expr: max by (site) (perch_customers_behind_config) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} customers do not run their stored config"}
      - alert: PerchEtcdMemberNotVoting
        expr: >
          perch_etcd_voting == 0 or perch_has_quorum == 0
          or (max_over_time(perch_etcd_voting[1d]) unless perch_etcd_voting) and on (job, instance) up == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $labels.node }} is no part of etcd's quorum"}
      - alert: PerchEtcdSlow
        expr: histogram_quantile(0.99, sum by (site, le) (rate(perch_etcd_commit_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: commits are slow enough to put the leader at risk"}

  - name: perch-one-owner
    rules:
      - alert: PerchStaleOwner
        expr: sum by (site, node) (rate(perch_packets_dropped_total{reason="stale_epoch"}[1m])) > 0
        for: 3m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $labels.node }} keeps rejecting frames of an old epoch"}
      - alert: PerchForgeryRejected
        expr: >
          sum by (site, node) (increase(perch_packets_dropped_total{reason=~"wrong_source|wrong_circuit"}[5m])) > 100
          or sum by (site, node) (increase(perch_bundles_rejected_total{reason=~"bad_certificate|impostor|wrong_role"}[5m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $labels.node }} rejected what its sender had no right to send"}
      - alert: PerchWaitingForFence
        expr: max by (site) (perch_customers{state="waiting"}) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} customers are down until a node is fenced"}

  - name: perch-moves
    rules:
      - alert: PerchHandoverTooLong
        expr: >
          sum by (site) (increase(perch_handover_pause_seconds_count[10m]))
          - sum by (site) (increase(perch_handover_pause_seconds_bucket{le="0.05"}[10m])) > 0.5
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: a handover held frames for over 50 ms"}
      - alert: PerchSessionsResetDuringMoves
        expr: >
          sum by (site) (increase(perch_bgp_session_resets_total[5m]))
          > 5 + 3 * sum by (site) (increase(perch_bgp_session_resets_total[5m] offset 30m) or 0 * perch_bgp_session_resets_total)
          and max by (site) (increase(perch_moves_total[5m])) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.site }}: unusually many BGP sessions reset while customers moved"}
      - alert: PerchDrainBlocked
        expr: max by (site) (perch_drains{state="blocked"}) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: a drain cannot go on"}
      - alert: PerchLeftDrained
        expr: max by (site) (perch_nodes_left_drained) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: a patch has stopped, and has left {{ $value }} nodes drained"}

  - name: perch-crashes
    rules:
      - alert: PerchCustomersDown
        expr: max by (site) (sum by (site, node) (perch_customers{state=~"down|unplaced|unknown"})) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} customers are not served, or not known to be"}
      - alert: PerchOutageNearDeadline
        expr: max by (site) (perch_longest_outage_seconds) > 60
        labels: {severity: page}
        annotations: {summary: "{{ $labels.site }}: a customer has not recovered, and its routes are withdrawn by 120 s"}
      - alert: PerchFailoverSlow
        expr: >
          sum by (site) (increase(perch_failover_seconds_count{until="forwarding"}[10m]))
          - sum by (site) (increase(perch_failover_seconds_bucket{until="forwarding", le="0.25"}[10m])) > 0.5
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: packets went to a lost host for over 250 ms"}
      - alert: PerchCustomersUnprotected
        expr: max by (site) (perch_customers_unprotected) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} customers lack a shadow in step or a standby gate"}
      - alert: PerchCustomerQuarantined
        expr: max by (site) (perch_customers_quarantined) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} customers have crashed hosts and run in quarantine"}
      - alert: PerchNodeDown
        expr: max by (site) (perch_nodes_down_in_service) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} nodes are down that were not drained"}
      - alert: PerchNodeOverloaded
        expr: >
          sum by (site, node) (rate(perch_socket_overflows_total[1m])) > 0
          or sum by (site, node) (rate(perch_packets_dropped_total{reason=~"hold_overflow|overload"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.site }}: {{ $labels.node }} drops packets for lack of room"}
      - alert: PerchFastPathLost
        expr: max by (site) (perch_nodes_without_fast_path) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} I/O nodes forward in user space, though their kernel should"}

  - name: perch-partitions
    rules:
      - alert: PerchNoLeader
        expr: count by (site) (up{job=~"perch.*"}) unless sum by (site) (perch_leading) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.site }}: no controller is seen to lead, so nothing can be changed or repaired"}
      - alert: PerchNodeCutOff
        expr: perch_hears_leader == 0 and on (site) sum by (site) (perch_leading) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $labels.node }} runs, but cannot hear the leader"}
      - alert: PerchSwitchPathLost
        expr: max by (site, switch) (perch_switch_paths_lost) > 0 or max by (site) (perch_nodes_lacking_evpn_sessions) > 0
        for: 30s
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} I/O nodes {{ with $labels.switch }}cannot reach switch {{ . }}, which others do{{ else }}lack an EVPN session{{ end }}"}
      - alert: PerchPathLossy
        expr: max by (site) (perch_paths_lossy) > 0
        for: 30s
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} nodes have a path that loses packets or flaps"}
      - alert: PerchSwitchSilent
        expr: max by (site, switch) (perch_switches_silent) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.site }}: no I/O node gets an answer through switch {{ $labels.switch }}"}
      - alert: PerchSessionsDown
        expr: >
          max by (site, problem) (perch_customers_without_sessions) > 0
          or label_replace(max by (site) (perch_border_sessions_down) > 0, "problem", "border_peer_down", "", "")
          or label_replace(max by (site) (perch_borders_down) > 0, "problem", "border_down", "", "")
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.site }}: customers or borders lack BGP sessions or a core gateway ({{ $labels.problem }}: {{ $value }})"}
      - alert: PerchBackboneSessionsFlapping
        expr: max by (site) (max_over_time(perch_sandboxes_flapping{problem="backbone_flapping"}[2m])) > 0
        for: 3m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} customers or borders have a backbone session that is reset again and again"}
      - alert: PerchRouterSessionsFlapping
        expr: max by (site) (max_over_time(perch_sandboxes_flapping{problem="router_flapping"}[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} customers have a session to a router that is reset again and again"}
      - alert: PerchGatewayFailing
        expr: max by (site) (perch_sandboxes_avoiding_a_gateway) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} customers or borders go around a gateway of the core"}
      - alert: PerchTunnelsRefused
        expr: max by (site) (max_over_time(perch_customers_with_refused_tunnels[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.site }}: the packets of {{ $value }} customers to another PE draw ICMP unreachable"}
      - alert: PerchAsbrUnfit
        expr: max by (site) (perch_asbr_faults) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.site }}: an ASBR may not carry its customers' packets ({{ $value }} faults)"}
      - alert: PerchRoutesDropped
        expr: >
          label_replace(max by (site) (perch_customers_refusing_routes) > 0, "problem", "routes_refused", "", "")
          or label_replace(max by (site) (perch_borders_lacking_routes) > 0, "problem", "border_lacks_routes", "", "")
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} customers or borders lack routes that they are sent ({{ $labels.problem }})"}
      - alert: PerchBordersTooFew
        expr: max by (site) (perch_border_pairs_lacking) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: its routes need {{ $value }} more pairs of borders"}
      - alert: PerchRpkiLost
        expr: sum by (site) (perch_rpki_problem) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: no RPKI cache serves {{ $value }} hosts"}
      - alert: PerchPathMtuTooSmall
        expr: max by (site, to) (perch_paths_too_narrow) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: the underlay's MTU toward {{ $labels.to }} is less than the config needs"}
      - alert: PerchCertificateExpiring
        expr: min by (site) (perch_certificate_left_seconds) < 90 * 86400
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: a node's certificate expires within 90 days"}
      - alert: PerchTokenExpiring
        expr: max by (site) (perch_tokens_expiring) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $value }} tokens are about to expire"}
      - alert: PerchNotScraped
        expr: up{job=~"perch.*"} == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.site }}: {{ $labels.instance }} gives no metrics"}
