"""Attacks from the site's own network: with no key, with a bystander's, and with that of a customer's owner."""

import hashlib
import os
import random
import re
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from backbone import CORE_VNI
from hosts import Ping
from intruder import (FABRIC_PORT, FRAME, GONE, HEADER, RELAYED, SIGNAL, VERSION, FabricPeer, Tap, dribble,
                      echo_request, ethernet, field, header_of, hello, labelled, message, record, reply_to, tls_context,
                      udp_packet, udp_socket, alternative, structure)
from target import shared_target, target  # noqa: F401
from world import eventually

POISON = b"this is not from the owner"


class Owner:
    """The link from a customer's owner to its gate, as seen on the wire."""

    def __init__(self, target, tenant):
        self.target, self.tenant, self.name, self.gate = target, tenant, tenant["owner"], tenant["gate"]
        self.address, self.gate_address = (target.site.addresses[name] for name in (self.name, self.gate))
        self.id, self.epoch, self.mac = tenant["id"], tenant["epoch"], tenant.identity["mac"]

    def last_header(self):
        """Of a bundle that can carry records, which a probe of the MTU cannot."""
        tap = Tap(self.target.world)

        def headers():
            return [each for each in map(header_of, tap.bundles(self.address, self.gate_address)) if each.kind < GONE]

        return eventually(lambda: headers() or False)[-1]

    def next_header(self, **changes):
        """Far enough ahead that the real process will not use the number first, and not so far as to silence it."""
        header = self.last_header()
        return header._replace(sequence=header.sequence + 1000, **changes)

    def outrun_forgeries(self):
        """A number that was forged with the owner's key is spent: the gate takes the owner's own use of it for a replay."""
        beyond = self.next_header().sequence

        def has_passed():
            # The gate forwards all other packets without the owner.
            self.tenant.west.machine.run(f"ping -n -q -i 0.002 -c 200 -W 0.1 {self.tenant.west.ours['ipv4']} || true")
            return self.last_header().sequence > beyond

        eventually(has_passed, within_s=120)

    def frame(self, vni=None, epoch=None, source="10.1.2.2", kind=FRAME):
        frame = ethernet("ff:ff:ff:ff:ff:ff", self.mac, udp_packet(source, "10.1.1.2", 9, POISON))
        return record(kind, self.id, epoch or self.epoch, vni or self.tenant.west.vni, frame)

    def speaker(self, name, address):
        peer = FabricPeer(self.target.world, address, self.target.key_of(name), self.gate_address)
        eventually(peer.meet)
        return peer

    def send_with_its_key(self, records):
        peer = self.speaker(self.name, self.address)
        peer.send(peer.sealed(self.next_header(), records))


# ---- The fabric


def test_the_owners_key_can_send_on_its_own_customers_circuit(target):
    """So what stops the attacks below is not a flaw in their forgery."""
    owner, tap = Owner(target, target.victim), Tap(target.victim.west.machine)
    owner.send_with_its_key(owner.frame())
    eventually(lambda: tap.saw(POISON), within_s=10)


def test_an_owner_cannot_forge_an_epoch(target):
    owner = Owner(target, target.victim)
    for epoch in (owner.epoch + 1, owner.epoch + 2, 2**32 - 2):
        with target.victim_never_sees(POISON), target.dropped(owner.gate, "stale_epoch"):
            owner.send_with_its_key(owner.frame(epoch=epoch))
    assert target.victim["epoch"] == owner.epoch


def test_an_owner_cannot_use_another_customers_vni(target):
    owner = Owner(target, target.mallory)
    with target.victim_never_sees(POISON), target.dropped(owner.gate, "wrong_circuit"):
        owner.send_with_its_key(owner.frame(vni=target.victim.west.vni))


def test_an_owner_cannot_use_another_customers_address_on_the_backbone(target):
    owner, tap = Owner(target, target.mallory), Tap(target.backbone.reflector.machine)
    with target.dropped(owner.gate, "wrong_source"):
        owner.send_with_its_key(owner.frame(vni=CORE_VNI, source=target.victim.identity["address"]))
    assert not tap.saw(POISON)


def test_an_owner_cannot_use_another_customers_label_on_the_backbone(target):
    owner, victim, tap = Owner(target, target.mallory), target.victim.identity, Tap(target.backbone.reflector.machine)
    payload = labelled(victim["label"], udp_packet("10.1.1.2", "10.1.2.2", 9, POISON))
    packet = udp_packet(target.mallory.identity["address"], victim["address"], 6635, payload)
    gateway = target.backbone.reflector.machine.run(f"ip -brief link show vx{CORE_VNI}").split()[2]

    def refused():
        return target.site.json("show circuits victim")["drops"].get("unknown_pe", 0)

    before = refused()
    with target.victim_never_sees(POISON):
        for mac in (victim["mac"], gateway):
            owner.send_with_its_key(record(FRAME, owner.id, owner.epoch, CORE_VNI, ethernet(mac, owner.mac, packet)))
        eventually(lambda: tap.saw(POISON), within_s=10)
    eventually(lambda: refused() > before, within_s=10)


@pytest.mark.parametrize("claims, reason", [("itself", "stale_epoch"), ("the owner", "impostor"), ("its address too", "bad_seal")])
def test_a_bystander_cannot_speak_at_the_owners_epoch(target, claims, reason):
    owner = Owner(target, target.victim)
    rogue = owner.speaker(*target.rogue())
    with target.victim_never_sees(POISON), target.dropped(owner.gate, reason):
        source = udp_socket(target.world, owner.address)
        bundle = rogue.sealed(owner.next_header(sender=5) if claims == "itself" else owner.next_header(), owner.frame())
        source.sendto(bundle, (owner.gate_address, FABRIC_PORT)) if claims == "its address too" else rogue.send(bundle)


@pytest.mark.parametrize("what", ["relays a frame", "tells a gate to yield", "tells the owner what to do"])
def test_a_host_cannot_act_as_a_gate(target, what):
    owner, (name, address) = Owner(target, target.victim), target.rogue()
    header, listener = owner.next_header(sender=random.getrandbits(64)), owner.gate
    leave_request = structure(alternative(1, 100, 102, True, 1))
    records = owner.frame(kind=RELAYED) if what == "relays a frame" else record(SIGNAL, owner.id, 0, 0, leave_request)
    if what == "tells the owner what to do":
        header, listener = header._replace(receiver=owner.next_header().sender), owner.name
    rogue = FabricPeer(target.world, address, target.key_of(name), target.site.addresses[listener])
    eventually(rogue.meet)
    with target.dropped(listener, "wrong_role"):
        rogue.send(rogue.sealed(header, records))


def test_nobody_else_can_say_that_the_owner_is_gone(target):
    owner = Owner(target, target.victim)
    rogue, header = owner.speaker(*target.rogue()), owner.next_header(kind=GONE)
    gone = rogue.sealed(header._replace(sender=7), header.sender.to_bytes(8) + FABRIC_PORT.to_bytes(2))
    rogue.send(gone)
    with target.dropped(owner.gate, "bad_seal"):
        udp_socket(target.world, owner.address).sendto(gone, (owner.gate_address, FABRIC_PORT))
    assert (target.victim["owner"], target.victim["epoch"]) == (owner.name, owner.epoch)


def test_a_replayed_bundle_delivers_nothing_twice(target):
    owner, wire = Owner(target, target.victim), Tap(target.world)
    # The sandbox's own answer is a whole frame with no ticket, so only the fabric can tell that it comes again.
    west = target.victim.west
    west.machine.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP).sendto(echo_request(POISON), (west.ours["ipv4"], 0))
    bundle = eventually(lambda: next((b for b in wire.bundles(owner.address, owner.gate_address) if POISON in b), False))
    time.sleep(0.2)
    with target.victim_never_sees(POISON), target.dropped(owner.gate, "replayed"):
        again = udp_packet(owner.address, owner.gate_address, FABRIC_PORT, bundle, source_port=FABRIC_PORT)
        target.world.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW).sendto(again, (owner.gate_address, 0))


def test_a_certificate_of_another_site_or_address_is_not_met(target):
    gate, (name, address) = target.victim["gate"], target.rogue()
    for pem in (target.foreign_key("host", name, address), target.key_of("host-0")):
        with target.dropped(gate, "bad_certificate"):
            assert not FabricPeer(target.world, address, pem, target.site.addresses[gate]).meet()


# ---- Streams


def test_a_node_is_heard_as_what_its_certificate_says_and_as_nothing_else(target):
    name, address = target.rogue()
    own, host_0 = target.key_of(name), target.site.addresses["host-0"]

    def is_led(pem, *claim):
        return reply_to(tls_context(pem).wrap_socket(target.connect(address, "controller-0", FABRIC_PORT)), hello(*claim)) != b""

    assert is_led(own, name, "host", address)
    assert not is_led(None, name, "host", address)
    assert not is_led(target.foreign_key("host", name, address), name, "host", address)
    assert not is_led(target.key_of("host-0"), "host-0", "host", host_0)  # stolen, and used from elsewhere
    assert not is_led(own, "host-0", "host", address)
    assert not is_led(own, name, "host", host_0)
    assert not is_led(own, name, "io", address)
    assert not is_led(own, "controller-0", "controller", address)
    assert not is_led(own, name, "controller", address)
    plain = reply_to(target.connect(address, "controller-0", FABRIC_PORT), hello(name, "host", address))
    assert plain[:1] in (b"", b"\x15")  # at most a TLS alert


@pytest.mark.parametrize("role, obeyed", [("controller", True), ("host", False)])
def test_only_a_controller_can_lead(target, role, obeyed):
    """A node is told that its controller is at an address, and whoever is there says that it leads."""
    world = target.world
    leader, follower = world.new_local_address(), world.new_local_address()
    others = f"--controller c={leader}" if role == "controller" else f"--controller c=192.0.2.1 --host h={leader}"
    world.run(f"perch init {role} --site other {others} --host node={follower}; sed -i s/192.0.2.1/{leader}/ {role}/node/node.yaml")
    with closing(world.socket(socket.AF_INET, socket.SOCK_STREAM)) as listener:
        listener.bind((leader, FABRIC_PORT))
        listener.listen()
        node = world.start("follower", f"perchd host --config {role}/node/node.yaml")
        context = tls_context(world.folder / role / role[0] / "node.pem", ssl.PROTOCOL_TLS_SERVER)
        stream = context.wrap_socket(listener.accept()[0], server_side=True)
        assert b"node" in stream.recv(4096)
        assert (reply_to(stream, message(field(1, field(1, 99)))) != b"") == obeyed  # a Lead, answered by a Report
        node.kill()


@pytest.mark.parametrize("port", [7479, 7478], ids=["clients", "members"])
def test_only_controllers_reach_etcd(target, port):
    address = target.site.addresses["controller-0"]

    def gets_in(pem):
        try:
            connection = tls_context(pem).wrap_socket(target.connect(address, "controller-0", port))
        except (ssl.SSLError, ConnectionError):  # TLS 1.2 refuses a client within the handshake
            return False
        return b"etcdserver" in reply_to(connection, b"GET /version HTTP/1.0\r\n\r\n")

    assert gets_in(target.key_of("controller-0"))
    for pem in (None, target.key_of("host-0"), target.key_of("io-0"), target.foreign_key("controller", "controller-0", address)):
        assert not gets_in(pem)
    assert b"etcdserver" not in reply_to(target.connect(address, "controller-0", port), b"GET /version HTTP/1.0\r\n\r\n")


def test_noise_and_slow_connections_cost_no_packet(target):
    owner, (_, address) = Owner(target, target.victim), target.rogue()
    owner.outrun_forgeries()
    ping, noise = Ping(target.victim.west.machine, target.victim.east.address["ipv4"]), random.Random(1)
    nodes = [owner.name, owner.gate, "controller-0"]
    with ThreadPoolExecutor() as pool:
        endless_hello = b"\x16\x03\x01\x10\x00\x01" + bytes(600)
        slow = [pool.submit(dribble, target.connect(address, node, FABRIC_PORT), endless_hello) for node in nodes]
        with udp_socket(target.world, address) as udp:
            for node in nodes:
                reply_to(target.connect(address, node, FABRIC_PORT), b"\xff" * 4 + os.urandom(1 << 20))
                for kind in list(range(6)) * 100:
                    datagram = HEADER.pack(*random_header(kind, noise)) + noise.randbytes(noise.randrange(1000))
                    udp.sendto(datagram[:noise.choice([20, None, None])], (target.site.addresses[node], FABRIC_PORT))
                    time.sleep(0.001)
        assert not any(attempt.result() for attempt in slow)
    ping.stop()


def random_header(kind, noise):
    return VERSION, noise.randbytes(16), noise.getrandbits(64), kind, *map(noise.getrandbits, (64, 64, 64, 64, 32, 64))


# ---- Renewal


def test_nodes_take_up_new_keys_one_at_a_time_without_a_reset(target):
    site = target.site
    for name in ("host-0", "io-0", "host-1"):
        target.world.run(f"perch renew site {name}")
        site.perch(f"drain {name}")
        site.kill(name)
        site.start(name)
        eventually(lambda: (target.world.folder / f"{name}.log").read_text().count("event=certificate") == 2)
        eventually(lambda: target.node(name)["state"] == "up")
        site.perch(f"undrain {name}")
        site.perch(f"move victim --to {name}")
        target.await_service()


def test_a_lost_admin_token_is_replaced_through_the_node_file(target):
    site, folder = target.site, target.world.folder / "site"
    old, new = re.search(r"perch_\w+", (folder / "admin.yaml").read_text())[0], "perch_" + os.urandom(32).hex()
    old_hash, new_hash = (hashlib.sha256(token.encode()).hexdigest() for token in (old, new))
    target.world.run(f"cp site/admin.yaml old.yaml; sed -i s/{old}/{new}/ site/admin.yaml")
    for before, after in [(old_hash, new_hash), (new_hash, old_hash)]:  # then as if another controller, not yet edited, led
        target.world.run(f"sed -i s/{before}/{after}/ site/controller-0/node.yaml")
        site.kill("controller-0")
        site.start("controller-0")
        assert eventually(lambda: site.json("whoami")) == {"name": "admin", "role": "admin"}
        assert "no such token" in target.world.run("perch --config old.yaml whoami 2>&1", check=False)
