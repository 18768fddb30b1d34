"""A router that pushes each UPDATE, and has a small send buffer, must get its table acknowledged at once.

GoBGP writes each message by itself, with no Nagle, so every segment has PSH (RFC 4271, appendix E). A host takes such
segments only at its tick, unless 12 KiB of them are waiting. A router whose buffer is full before that sends one
buffer for each tick. docs/tcp.md: "A table is acknowledged at once."
"""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird, Gobgp, Session
from scripted_router import IPV4, Router, plain_update
from world import World, eventually

pytestmark = pytest.mark.long

ROUTES, FEEDER_ASN, WITHIN_S = 10_000, 65100, 4
SMALL, USUAL = 32768, 4194304  # the most that Linux lets a send buffer grow to


@pytest.mark.known_bug("QP1", r"10000 routes took \d")
@pytest.mark.parametrize("daemon, send_buffer", [(Gobgp, SMALL), (Gobgp, USUAL), (Bird, SMALL)],
                         ids=["small_buffer", "control_usual_buffer", "control_router_that_fills_segments"])
def test_a_table_arrives_at_once(world: World, daemon: type, send_buffer: int) -> None:
    with closing(Backbone(world, daemon, reflector=Bird)) as net:
        acme = net.add_customer("acme")
        acme.config["policies"].append({"name": "none", "terms": [{"action": "reject"}]})
        acme.config["vpn"]["export_policy"] = "none"
        link = acme.add_router(65001, families=["ipv4"], hold_s=90, shutdown=True)
        link.router.run(f"sysctl -qw net.ipv4.tcp_wmem='4096 16384 {send_buffer}'")

        # The router has its table from a neighbour of its own. Each route has another path, and so an UPDATE to itself.
        machine = world.machine("feeder")
        with closing(Router(machine)) as feeder:
            feeder.offer("all", b"".join(
                plain_update([f"20.{number >> 8}.{number & 255}.0/24"], [FEEDER_ASN, 1000 + number],
                             {"ipv4": machine.address}) for number in range(ROUTES)))
            feeder.start(FEEDER_ASN, (IPV4,), hold_s=90)
            link.other_sessions.append(Session(machine.address, FEEDER_ASN, families=("ipv4",), hold_s=90))
            net.start(wait=False)
            eventually(lambda: len(link.router.prefixes()) >= ROUTES)

            link.neighbour["shutdown"] = False
            net.apply()
            eventually(lambda: acme.peer(link)["received"] > 0)
            began = time.monotonic()
            eventually(lambda: acme.peer(link)["received"] == ROUTES, within_s=120)
            took_s = time.monotonic() - began
            print(f"{ROUTES} routes took {took_s:.1f} s")
            assert took_s < WITHIN_S, f"{ROUTES} routes took {took_s:.1f} s"
