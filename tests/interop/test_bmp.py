"""pmacct's pmbmpd collects what a sandbox's peers have sent, whatever befalls the sandbox or the collector."""

import json
import signal
from contextlib import closing

import pytest
from backbone import CORE_VNI, REFLECTOR, Backbone
from routers import Bird
from tables import SLOW_LINK, random_table
from world import eventually

pytestmark = pytest.mark.large_tables

COLLECTOR = "100.64.0.9"
ROUTES = 3000


class Collector:
    """Judged by its log of messages, from which `routes` works out what it now holds."""

    def __init__(self, backbone, sandbox):
        self.machine, self._sandbox = backbone.world.machine("collector"), sandbox
        self.machine.attach(CORE_VNI, [f"{COLLECTOR}/16"], backbone.site.io_addresses, mtu=9000)
        (self.machine.folder / "bmp.conf").write_text(
            f"bmp_daemon_ip: {COLLECTOR}\nbmp_daemon_port: 1790\nbmp_daemon_max_peers: 10\n"
            "bmp_daemon_msglog_file: messages.json\nbmp_daemon_msglog_output: json\n")
        backbone.core_switches.append(self.machine.address)
        backbone.site_config["bmp"] = {"address": COLLECTOR}

    def start(self):
        (self.machine.folder / "messages.json").write_text("")
        self.process = self.machine.start("pmbmpd", "pmbmpd -f bmp.conf")

    def messages(self, **wanted):
        lines = (self.machine.folder / "messages.json").read_text().split("\n")[:-1]
        return [each for each in map(json.loads, lines) if {"bmp_router": self._sandbox, **wanted}.items() <= each.items()]

    def routes(self):
        held = {}
        for message in self.messages():
            if message.get("log_type") == "update":
                held[message["peer_ip"], message["ip_prefix"]] = message["as_path"], set(
                    f"{message.get('comms', '')} {message.get('lcomms', '')}".split())
            elif message.get("log_type") == "withdraw":
                held.pop((message["peer_ip"], message["ip_prefix"]), None)
            elif message.get("bmp_msg_type") == "peer_down":  # RFC 7854, 4.9
                held = {key: route for key, route in held.items() if key[0] != message["peer_ip"]}
            elif message["event_type"] == "log_close":
                held = {}
        return held


def as_collected(peer, asn, table):
    return {(peer, route.prefix): (" ".join(map(str, (asn, *route.as_path))), set(route.communities)) for route in table}


class Network:
    def __init__(self, backbone):
        self.backbone, self.site = backbone, backbone.site
        near = backbone.add_customer("near")
        # What is collected comes before policy.
        near.config["policies"].append({"name": "ipv4", "terms": [{"match": {"family": "ipv4"}, "action": "accept"}]})
        self.near, self.far = near.add_router(65001, import_policy="ipv4"), backbone.add_customer("far").add_router(65002)
        self.collector = Collector(backbone, near.address)
        self.near_table, self.far_table = [], random_table(2, 100)
        backbone.start()
        self.far.router.announce(*self.far_table)

    def change(self, size, seed):
        if gone := self.near_table[size:]:
            self.near.router.withdraw(*(route.prefix for route in gone))
        self.near_table = random_table(1, size, seed)
        self.near.router.announce(*self.near_table)

    def expect_collected(self):
        wanted = as_collected(self.near.theirs["ipv4"], 65001, self.near_table) | as_collected(REFLECTOR, 65002, self.far_table)

        def check():
            held = self.collector.routes()
            wrong = [(key, held.get(key), wanted.get(key)) for key in held.keys() | wanted.keys() if held.get(key) != wanted.get(key)]
            assert not wrong[:3], len(wrong)

        eventually(check)

    def protected(self):
        return eventually(lambda: (near := self.site.customer("near"))["protected"] and "move" not in near and near)


@pytest.fixture
def network(world):
    with closing(Backbone(world, Bird, hosts=4, hold_s=30)) as backbone:
        yield Network(backbone)


def test_one_connection_stays_right_through_moves_and_a_failover(network):
    site, collector = network.site, network.collector
    collector.start()
    collector.machine.shape(SLOW_LINK)  # so that the moves come in the middle of messages
    network.expect_collected()
    network.change(ROUTES, seed=0)
    for part in ("owner", "gate", "owner"):
        site.move("near", part)
    network.change(ROUTES * 3 // 4, seed=1)
    site.kill(network.protected()["owner"])
    network.expect_collected()
    assert [message["bmp_init_info_sysname"] for message in collector.messages(bmp_msg_type="init")] == ["near"]
    assert not collector.messages(bmp_msg_type="peer_down")
    assert site.json("show bmp near")["connections"] == 1

    network.near.neighbour["shutdown"] = True
    network.backbone.apply()
    network.near_table = []
    network.expect_collected()
    assert collector.messages(bmp_msg_type="peer_down", peer_ip=network.near.theirs["ipv4"])


def test_it_is_right_again_after_the_collector_stalls_or_dies_or_every_copy_is_lost(network):
    site, collector = network.site, network.collector
    network.change(ROUTES, seed=0)
    eventually(lambda: len(network.far.router.prefixes()) == ROUTES * 9 // 10)
    collector.machine.run("sysctl net.ipv4.tcp_rmem='4096 65536 65536'")
    collector.start()
    network.expect_collected()

    collector.process.signal(signal.SIGSTOP)
    network.change(5 * ROUTES, seed=1)
    eventually(lambda: len(network.far.router.prefixes()) == 5 * ROUTES * 9 // 10)
    stalled = site.json("show bmp near")
    assert stalled["overruns"] == 1 and stalled["queued_bytes"] < 600_000
    network.change(ROUTES // 2, seed=2)
    collector.process.signal(signal.SIGCONT)
    network.expect_collected()

    collector.process.kill()
    network.change(ROUTES // 3, seed=3)
    collector.start()
    network.expect_collected()
    network.backbone.assert_no_reset()

    near = network.protected()
    site.kill(near["owner"], near["shadow"])
    network.change(ROUTES // 4, seed=4)
    network.expect_collected()
    assert len(collector.messages(bmp_msg_type="init")) == 2 and len(collector.messages(event_type="log_close")) == 1
