"""Applying what `perch get site` printed must keep the EVPN peers' passwords, in a site without borders too."""

import json
import time

import pytest
from backbone import REFLECTOR
from evpn_fabric import Fabric
from loopback_site import Site
from world import eventually


def password_after_a_round_trip(tmp_path, borders):
    with Site(tmp_path) as site:
        evpn = {"asn": 65100, "peers": [{"address": site.switch, "asn": 65000, "md5_password": "secret"}]}
        site.apply({"site": site.config(borders, evpn=evpn)})
        site.perch("apply", "-f", "-", text=site.perch("get", "site"))
        return json.loads(site.backup().read_text())["site"]["evpn"]["peers"][0]["md5_password"]


def test_the_stored_password_stays(tmp_path):
    assert password_after_a_round_trip(tmp_path, borders=False) == "secret"


def test_control_it_stays_in_a_site_with_borders(tmp_path):
    assert password_after_a_round_trip(tmp_path, borders=True) == "secret"


@pytest.mark.parametrize("site_config", [{"reflectors": [REFLECTOR]}, {"borders": {}}],
                         ids=["reflectors", "control_borders"])
def test_customers_behind_the_leaf_stay_in_service(world, site_config):
    fabric = Fabric(world, fast_path="udp")
    fabric.site_config = site_config
    site, host, _ = fabric.site, fabric.add_host("acme", 1), fabric.add_host("acme", 2)
    fabric.start_as_in_guide()
    eventually(lambda: host.run("ping -n -c 1 -W 1 10.1.2.2"), 60)

    site.perch("apply -f -", stdin=site.perch("get site"))
    time.sleep(12)
    pings = host.run("ping -n -q -c 10 -i 0.2 -W 1 10.1.2.2", check=False)
    assert " 0% packet loss" in pings, fabric.problems()
