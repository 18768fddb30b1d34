"""docs/runbook.md, under the alert PerchSessionsDown: "With `border_peer_down`, see `perch show peers border:a`".
Debian's Prometheus runs the packaged rules against a site that loses every reflector."""

import json
import time
from pathlib import Path

import pytest
import yaml
from backbone import Backbone
from borders import BehindBorders
from night_shift import wait_until_protected
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

RULES = Path(__file__).parents[2] / "packaging/monitoring/alerts.yaml"


def alerts_without_reflectors(backbone, reflectors, problem):
    """Those that page, and are pending or firing."""
    world, site = backbone.world, backbone.site
    backbone.add_customer("acme").add_router(65001)
    backbone.start()
    wait_until_protected(site)
    job = {"job_name": "perch-test", "scheme": "https", "tls_config": {"ca_file": "site/controller-0/ca.pem"},
           "static_configs": [{"targets": [f"{address}:7481" for address in site.addresses.values()],
                               "labels": {"site": "test"}}]}
    (world.folder / "prometheus.yaml").write_text(yaml.dump(
        {"global": {"scrape_interval": "2s", "evaluation_interval": "2s"}, "rule_files": [str(RULES)],
         "scrape_configs": [job]}))
    world.start("prometheus", "prometheus --config.file=prometheus.yaml --storage.tsdb.path=/run/prometheus")

    def query(expression):
        return json.loads(world.run(f"promtool query instant -o json http://127.0.0.1:9090 '{expression}'"))

    eventually(lambda: len(query("up == 1")) == len(site.addresses))
    for reflector in reflectors:
        reflector.kill()
    eventually(lambda: problem in [each["kind"] for each in site.json("status")["problems"]])
    time.sleep(20)
    print(site.perch("status"), query("perch_border_sessions_down"), query("ALERTS"))
    return {each["metric"]["alertname"] for each in query('ALERTS{severity="page"}')}


def test_borders_that_have_lost_all_their_peers_raise_an_alert(world):
    backbone = BehindBorders(world)
    assert alerts_without_reflectors(backbone, backbone.reflectors, "border_peer_down")


def test_control_with_direct_peering(world):
    backbone = Backbone(world, Bird)
    assert "PerchSessionsDown" in alerts_without_reflectors(backbone, [backbone.reflector], "reflector_down")
