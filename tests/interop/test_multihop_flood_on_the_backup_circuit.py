"""The multihop neighbour of docs/routing.md. A program sends SYNs in its name, as in test_neighbour_flood.py."""

import socket
import time
from contextlib import closing

import pytest
from backbone import ASN, Backbone
from routers import Bird, Session
from test_neighbour_flood import syn
from world import eventually

pytestmark = pytest.mark.long

OURS, THEIRS = "10.255.0.1", "10.255.0.2"
NUMBERS = {"a": 1, "b": 2}


class Multihop(Bird):
    def customer_config(self):
        return super().customer_config().replace("local as", f"multihop 2; local {THEIRS} as")


def resets_in_a_flood(world, live_circuit, floods=True):
    with closing(Backbone(world, Bird)) as net:
        acme, machine = net.add_customer("acme", limits={"control_pps": 200}), world.machine("router")
        acme.config["circuits"] = [
            {"name": "a", "vni": 2001, "switches": [machine.address], "addresses": ["10.0.1.1/30", f"{OURS}/32"]},
            {"name": "b", "vni": 2002, "switches": [machine.address], "addresses": ["10.0.2.1/30"]}]
        acme.config["static_routes"] = [{"prefix": f"{THEIRS}/32", "via": ["10.0.1.2", "10.0.2.2"]}]
        acme.config["neighbours"] = [{
            "address": THEIRS, "asn": 65001, "multihop": 2, "local_address": OURS, "hold_s": 9}]
        number = NUMBERS[live_circuit]
        machine.attach(2000 + number, [f"10.0.{number}.2/30"], net.site.io_addresses)
        machine.run(f"ip address add {THEIRS} dev lo; ip route add {OURS} via 10.0.{number}.1")
        net.start()
        Multihop(machine).serve(65001, [Session(OURS, ASN, families=("ipv4",))], {})
        eventually(lambda: net.site.peers("acme")[THEIRS]["state"] == "Established", 90)
        time.sleep(3)
        before = net.site.peers("acme")[THEIRS]["resets"]

        with machine.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) as raw:
            raw.bind((THEIRS, 0))
            end = time.monotonic() + 30
            while time.monotonic() < end:
                for _ in range(40 * floods):
                    raw.sendto(syn(THEIRS, OURS), (OURS, 0))
                time.sleep(0.01)
        print(net.site.perch("show history acme"))
        return net.site.peers("acme")[THEIRS]["resets"] - before


def test_a_session_on_its_backup_circuit_outlasts_a_blind_flood(world):
    assert resets_in_a_flood(world, "b") == 0


def test_control_on_its_first_circuit(world):
    assert resets_in_a_flood(world, "a") == 0


def test_control_with_no_flood(world):
    assert resets_in_a_flood(world, "b", floods=False) == 0
