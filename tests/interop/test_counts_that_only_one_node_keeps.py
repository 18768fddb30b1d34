"""Billing counts are lost although a node that could have kept them has run throughout."""

import http.client
import socket
import ssl
import time
from contextlib import closing

import pytest
import yaml
from border_network import Network
from test_billing_is_whole import Billed
from test_patching import stop
from world import eventually

pytestmark = pytest.mark.long


@pytest.fixture
def billed(world):
    with closing(Network(world)) as net:
        yield Billed(net)


def scrape(site):
    eventually(lambda: site.json("status"))
    admin = yaml.safe_load((site.world.folder / site.folder / "admin.yaml").read_text())["sites"][0]
    with closing(http.client.HTTPConnection(site.addresses["controller-0"], 7480)) as connection:
        plain = site.world.socket(socket.AF_INET, socket.SOCK_STREAM)
        plain.connect((connection.host, connection.port))
        trust = ssl.create_default_context(cadata=admin["ca"])
        connection.sock = trust.wrap_socket(plain, server_hostname=connection.host)
        connection.request("GET", "/v1/metrics/circuits", headers={"Authorization": f"Bearer {admin['token']}"})
        return connection.getresponse().read().decode()


def test_a_deleted_customer_is_scraped_through_a_patch(billed):
    site = billed.site
    gate = site.customer("acme")["gate"]
    site.perch("delete customer acme")
    time.sleep(3)
    for node in gate, "controller-0":
        assert 'customer="acme"' in scrape(site)
        stop(site, node)
        site.start(node)
        time.sleep(3)
    assert 'customer="acme"' in scrape(site), "it is scraped no more"


def test_counters_go_on_when_gate_and_leader_crash_just_after_the_standby_was_cut_off(world, billed):
    site = billed.site
    with billed.stream():
        time.sleep(2)
    placed, before = site.customer("acme"), billed.read()
    world.run("nft -f -", stdin=f"""table ip cut {{ chain arrivals {{ type filter hook input priority 0;
        ip saddr {site.addresses[placed["gate"]]} ip daddr {site.addresses[placed["standby"]]} drop; }}; }}""")
    time.sleep(1.2)
    site.kill(placed["gate"], "controller-0")
    world.run("nft delete table ip cut")
    site.start("controller-0")
    site.start(placed["gate"])
    assert eventually(billed.read) >= before, "they started from zero"
