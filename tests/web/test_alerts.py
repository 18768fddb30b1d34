"""Each alert is silent on a healthy site and fires on its fault, by `promtool test rules`."""

import re
import subprocess

import pytest
import yaml
from running_site import ROOT

ALERTS = ROOT / "packaging/monitoring/alerts.yaml"
NAMES = [rule["alert"] for group in yaml.safe_load(ALERTS.read_text())["groups"] for rule in group["rules"]]

# Twenty minutes, a value for each. The site is moving customers, loses a host, and its peers reset now and then.
HEALTHY = {
    "up{}": "1x20", "perch_leading{}": "1x20", "perch_hears_leader{}": "1 0 1x18", "perch_etcd_voting{}": "1x20",
    "perch_certificate_left_seconds{}": "8000000x20",
    "perch_has_quorum{}": "1x20", "perch_customers_behind_config{}": "0 9 9 0x17", "perch_customers_unprotected{}": "0 9 9 0x17",
    'perch_customers{state="serving"}': "99x20", 'perch_customers{state="waiting"}': "0x20",
    'perch_drains{state="draining"}': "1x20", "perch_nodes_down_in_service{}": "0 1 0x18",
    "perch_longest_outage_seconds{}": "0 20 0x18", "perch_moves_total{}": "0+9x20", "perch_bgp_session_resets_total{}": "0+1x20",
    'perch_packets_dropped_total{reason="stale_epoch"}': "0 50x19", 'perch_packets_dropped_total{reason="no_route"}': "0+900x20",
    "perch_handover_pause_seconds_count{}": "0+9x20", 'perch_handover_pause_seconds_bucket{le="0.05"}': "0+9x20",
    'perch_failover_seconds_count{until="forwarding"}': "0 9x19", 'perch_failover_seconds_bucket{until="forwarding",le="0.25"}': "0 9x19",
    'perch_etcd_commit_seconds_bucket{le="0.1"}': "0+300x20", 'perch_etcd_commit_seconds_bucket{le="0.5"}': "0+300x20",
    'perch_etcd_commit_seconds_bucket{le="+Inf"}': "0+300x20",
}

# The series that rises with each problem. For the leader's, see tests/controller/alert_figures_test.cc.
SERIES_OF_PROBLEM = {
    "unknown": 'perch_customers{state="unknown"}',
    "bad_certificate": 'perch_bundles_rejected_total{reason="bad_certificate"}',
    "impostor": 'perch_bundles_rejected_total{reason="impostor"}',
    "wrong_role": 'perch_bundles_rejected_total{reason="wrong_role"}',
    "wrong_source": 'perch_packets_dropped_total{reason="wrong_source"}',
    "wrong_circuit": 'perch_packets_dropped_total{reason="wrong_circuit"}',
    "recovering": "perch_longest_outage_seconds{}",
    "not_in_flood_list": 'perch_switch_paths_lost{switch="192.0.2.1"}',
    "evpn_session_down": "perch_nodes_lacking_evpn_sessions{}",
    "reflector_down": 'perch_customers_without_sessions{problem="reflector_down"}',
    "sessions_down": 'perch_customers_without_sessions{problem="sessions_down"}',
    "gateways_down": 'perch_customers_without_sessions{problem="gateways_down"}',
    "host_full": 'perch_customers_without_sessions{problem="host_full"}',
    "border_peer_down": "perch_border_sessions_down{}",
    "border_down": "perch_borders_down{}",
    "backbone_flapping": 'perch_sandboxes_flapping{problem="backbone_flapping"}',
    "router_flapping": 'perch_sandboxes_flapping{problem="router_flapping"}',
    "gateway_failing": "perch_sandboxes_avoiding_a_gateway{}",
    "tunnel_refused": "perch_customers_with_refused_tunnels{}",
    "left_drained": "perch_nodes_left_drained{}",
    "token_expiring": "perch_tokens_expiring{}",
    "fast_path_lost": "perch_nodes_without_fast_path{}",
    "asbr_unfit": "perch_asbr_faults{}",
    "routes_refused": "perch_customers_refusing_routes{}",
    "border_lacks_routes": "perch_borders_lacking_routes{}",
    "rpki_caches_lost": 'perch_rpki_problem{problem="rpki_caches_lost"}',
    "no_rpki_data": 'perch_rpki_problem{problem="no_rpki_data"}',
}
SETTINGS = {"data_dir", "expected_routes", "mtu", "bundle_bytes"}
ENTRIES = re.findall(r"^### (\w+)(.*?)(?=^#|\Z)", (ROOT / "docs/runbook.md").read_text(), re.M | re.S)
PROBLEMS = [(alert, word) for alert, text in ENTRIES for word in re.findall(r"`((?!perch_)[a-z_]+)`", text)
            if word not in SETTINGS]

FAULTS = [
    ("PerchConfigNotInEffect", "perch_customers_behind_config{}", "3x20"),
    ("PerchEtcdMemberNotVoting", "perch_etcd_voting{}", "0x20"),
    ("PerchEtcdMemberNotVoting", "perch_has_quorum{}", "0x20"),
    ("PerchEtcdSlow", 'perch_etcd_commit_seconds_bucket{le="0.1"}', "0+200x20"),
    ("PerchStaleOwner", 'perch_packets_dropped_total{reason="stale_epoch"}', "0+5x20"),
    ("PerchForgeryRejected", 'perch_bundles_rejected_total{reason="impostor"}', "0x18 1 1"),
    ("PerchForgeryRejected", 'perch_packets_dropped_total{reason="wrong_source"}', "0+90x20"),
    ("PerchWaitingForFence", 'perch_customers{state="waiting"}', "0x19 2"),
    ("PerchHandoverTooLong", "perch_handover_pause_seconds_count{}", "0+9x18 172 181"),
    ("PerchSessionsResetDuringMoves", "perch_bgp_session_resets_total{}", "0+1x18 50 51"),
    ("PerchDrainBlocked", 'perch_drains{state="blocked"}', "1x20"),
    ("PerchCustomersDown", 'perch_customers{state="down"}', "0x18 4 4"),
    ("PerchOutageNearDeadline", "perch_longest_outage_seconds{}", "0x18 40 100"),
    ("PerchFailoverSlow", 'perch_failover_seconds_count{until="forwarding"}', "0 9x17 10 10"),
    ("PerchCustomersUnprotected", "perch_customers_unprotected{}", "3x20"),
    ("PerchCustomerQuarantined", "perch_customers_quarantined{}", "0x19 1"),
    ("PerchNodeDown", "perch_nodes_down_in_service{}", "1x20"),
    ("PerchNodeOverloaded", 'perch_socket_overflows_total{socket="outside"}', "0+70x20"),
    ("PerchNodeOverloaded", 'perch_packets_dropped_total{reason="hold_overflow"}', "0+70x20"),
    ("PerchNoLeader", "perch_leading{}", "0x20"),
    ("PerchNoLeader", "perch_leading{}", "1x10 stale"),
    ("PerchNodeCutOff", "perch_hears_leader{}", "0x20"),
    ("PerchSwitchPathLost", 'perch_switch_paths_lost{switch="192.0.2.1"}', "1x20"),
    ("PerchPathLossy", "perch_paths_lossy{}", "1x20"),
    ("PerchSwitchSilent", 'perch_switches_silent{switch="192.0.2.1"}', "1x20"),
    ("PerchSessionsDown", 'perch_customers_without_sessions{problem="reflector_down"}', "5x20"),
    ("PerchBackboneSessionsFlapping", 'perch_sandboxes_flapping{problem="backbone_flapping"}', "1x16 0 1 0 1"),
    ("PerchRouterSessionsFlapping", 'perch_sandboxes_flapping{problem="router_flapping"}', "1x20"),
    ("PerchGatewayFailing", "perch_sandboxes_avoiding_a_gateway{}", "1x20"),
    ("PerchTunnelsRefused", "perch_customers_with_refused_tunnels{}", "1x20"),
    ("PerchAsbrUnfit", "perch_asbr_faults{}", "1x20"),
    ("PerchLeftDrained", "perch_nodes_left_drained{}", "2x20"),
    ("PerchFastPathLost", "perch_nodes_without_fast_path{}", "1x20"),
    ("PerchRoutesDropped", "perch_customers_refusing_routes{}", "1x20"),
    ("PerchBordersTooFew", "perch_border_pairs_lacking{}", "1x20"),
    ("PerchRpkiLost", 'perch_rpki_problem{problem="no_rpki_data"}', "1x20"),
    ("PerchPathMtuTooSmall", 'perch_paths_too_narrow{to="nodes"}', "2x20"),
    ("PerchCertificateExpiring", "perch_certificate_left_seconds{}", "7000000x20"),
    ("PerchTokenExpiring", "perch_tokens_expiring{}", "1x20"),
    ("PerchNotScraped", "up{}", "0x20"),
]


def expect_firing(folder, series, alerts, minutes):
    samples = [{"labels": f'{{alertname="{alert}",site="ams"}}', "value": 1} for alert in alerts]
    test = {"interval": "1m",
            "input_series": [{"series": name.replace("{", '{job="perch-ams",site="ams",node="n",'), "values": values}
                             for name, values in series.items()],
            "promql_expr_test": [{"expr": 'count by (alertname, site) (ALERTS{alertstate="firing"})', "eval_time": f"{minute}m",
                                  "exp_samples": samples} for minute in minutes]}
    (folder / "test.yaml").write_text(yaml.dump({"rule_files": [str(ALERTS)], "evaluation_interval": "1m", "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", folder / "test.yaml"], check=True)


def test_the_rules_are_sound_and_each_has_a_test_and_a_runbook_entry():
    subprocess.run(["promtool", "check", "rules", "--lint-fatal", ALERTS], check=True)
    assert {alert for alert, _, _ in FAULTS} == set(NAMES)
    assert re.findall(r"^### (\w+)", (ROOT / "docs/runbook.md").read_text(), re.M) == NAMES


def test_nothing_fires_through_a_night_of_patching(tmp_path):
    expect_firing(tmp_path, HEALTHY, [], range(21))


@pytest.mark.parametrize("alert, name, values", FAULTS)
def test_a_fault_fires_its_alert_and_no_other(tmp_path, alert, name, values):
    expect_firing(tmp_path, HEALTHY | {name: values}, [alert], [20])


@pytest.mark.parametrize("alert, problem", PROBLEMS)
def test_a_problem_that_the_runbook_names_under_an_alert_raises_it(tmp_path, alert, problem):
    expect_firing(tmp_path, HEALTHY | {SERIES_OF_PROBLEM[problem]: "0+90x20"}, [alert], [20])
