"""A site to attack. Its two customers have the same addresses, and no route target in common."""

import itertools
import socket
import time
from contextlib import closing, contextmanager

import pytest
from backbone import Backbone
from hosts import Host
from intruder import Tap
from routers import Bird
from world import World, eventually


class Tenant:
    def __init__(self, backbone, name, target):
        self.name, self._site = name, backbone.site
        self.customer = backbone.add_customer(name, vpn={"import_targets": [target], "export_targets": [target]})
        self.west, self.east = (Host(backbone, self.customer, number) for number in (1, 2))

    def __getitem__(self, key):
        return self._site.customer(self.name)[key]

    @property
    def identity(self):
        return self["config"]["identity"]


class Target:
    def __init__(self, backbone):
        self.backbone, self.site, self.world = backbone, backbone.site, backbone.world
        self.victim, self.mallory = Tenant(backbone, "victim", "64500:1"), Tenant(backbone, "mallory", "64500:2")
        self._rogues = itertools.count()
        backbone.start()
        self.await_service()

    def await_service(self):
        for tenant in (self.victim, self.mallory):
            eventually(lambda: tenant.west.reaches(tenant.east.address["ipv4"]))

    def key_of(self, node):
        return self.world.folder / "site" / node / "node.pem"

    def rogue(self, role="host"):
        """A node of this site that is in the attacker's hands: its name and address."""
        name, address = f"rogue-{next(self._rogues)}", self.world.new_local_address()
        self.world.run(f"perch add-node site --{role} {name}={address}")
        return name, address

    def foreign_key(self, role, name, address):
        """From another authority that has the same name."""
        folder = f"foreign-{next(self._rogues)}"
        other = "" if role == "controller" else "--controller c=192.0.2.1"
        self.world.run(f"perch init {folder} --site test {other} --{role} {name}={address}")
        return self.world.folder / folder / name / "node.pem"

    def node(self, name):
        return next(node for node in self.site.json("nodes")["nodes"] if node["name"] == name)

    def connect(self, source, node, port):
        connection = self.world.socket(socket.AF_INET, socket.SOCK_STREAM)
        connection.bind((source, 0))
        connection.connect((self.site.addresses[node], port))
        return connection

    @contextmanager
    def dropped(self, node, reason):
        """The node must count a drop for that reason."""
        def count():
            return self.node(node)["counters"].get(f"dropped_{reason}", 0)

        before = count()
        yield
        eventually(lambda: count() > before, within_s=20)

    @contextmanager
    def victim_never_sees(self, text):
        taps = [Tap(host.machine) for host in (self.victim.west, self.victim.east)]
        yield
        time.sleep(0.3)
        assert not any(tap.saw(text) for tap in taps)


@pytest.fixture(scope="module")
def shared_target(tmp_path_factory):
    with closing(World(tmp_path_factory.mktemp("target"))) as world, closing(Backbone(world, Bird)) as backbone:
        yield Target(backbone)


@pytest.fixture
def target(shared_target):
    """No attack may crash a node, reset a session or stop the traffic."""
    yield shared_target
    assert shared_target.site.crashed() == []
    shared_target.backbone.assert_no_reset()
    shared_target.await_service()
