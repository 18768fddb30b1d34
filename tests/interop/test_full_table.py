"""The Internet's table, through sandboxes that move and through changes of policy.

scripts/full-table runs these with 900,000 IPv4 and 100,000 IPv6 prefixes. Otherwise they have a twentieth of that.
"""

import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from backbone import ASN, Backbone
from hosts import Host, Ping
from internet import Table, assert_same, read_mrt
from perch_site import Mover
from routers import Bird, Frr
from speaker import COMMUNITIES, IPV4, Speaker, numbers
from world import eventually

pytestmark = pytest.mark.large_tables

FULL = os.environ.get("PERCH_INTEROP") == "full"
PATIENCE_S = 600 if FULL else 120
FEED = "127.0.0.1"


@pytest.fixture(scope="module")
def table():
    return Table(900_000, 100_000) if FULL else Table(45_000, 5_000)


class FedBird(Bird):
    """Its static routes could not have every attribute, so it learns the table by iBGP on its loopback."""

    def customer_config(self):
        return super().customer_config().replace("source = RTS_STATIC && ", "") + f"""
            protocol bgp feed {{ local 127.0.0.2 port 1179 as {self.asn}; neighbor {FEED} as {self.asn}; passive;
                                 ipv4 {{ import all; export none; }}; ipv6 {{ import all; export none; }}; }}"""

    def established(self):
        return super().established() - {FEED}


def move_every_second(site, customer, done):
    """Returns when each move ended. One that takes longer than a second is followed at once."""
    ends, due = [], time.monotonic()
    while not done.wait(max(0, due - time.monotonic())):
        due = time.monotonic() + 1
        site.move(customer)
        ends.append(time.monotonic())
    return ends


def dump_of(frr):
    path = frr.machine.folder / "table.mrt"
    frr.ask("configure", f"dump bgp routes-mrt {path}")
    eventually(path.exists)
    frr.ask("show version")  # it writes the dump in one go, and answers afterwards
    return read_mrt(path.read_bytes())


def test_it_goes_from_bird_to_frr_while_both_sandboxes_move_every_second(world, table):
    with closing(Backbone(world, Bird)) as backbone:
        site = backbone.site
        bird = backbone.add_customer("near").add_router(65001, daemon=FedBird, session={"bfd": True}, bfd={"multiplier": 10})
        frr = backbone.add_customer("far").add_router(65002, daemon=Frr)
        backbone.start()
        if not FULL:
            # Or the table would fit between two moves.
            bird.router.machine.shape_all_but_bfd("tbf rate 2mbit burst 20k latency 200ms")
        feeder, updates = Speaker(bird.router.machine), table.updates([], bird.theirs, internal=True)
        assert feeder.open(feeder.dial("127.0.0.2", 1179), 65001)

        def held_by_frr():
            summary = json.loads(frr.router.ask("show bgp summary json"))
            return sum(family["peers"][frr.session.address]["pfxRcd"] for family in summary.values())

        done = threading.Event()
        with ThreadPoolExecutor() as pool:
            movers = [pool.submit(move_every_second, site, name, done) for name in ("near", "far")]
            try:
                started = time.monotonic()
                feeder.send(updates)
                eventually(lambda: held_by_frr() == table.size, PATIENCE_S)
                arrived = time.monotonic()
                time.sleep(3)  # and some moves with the whole table
            finally:
                done.set()
        moves = [sum(end < arrived for end in mover.result()) for mover in movers]
        print(f"\n{table.size} prefixes in {len(table.groups)} attribute sets reached FRR in {arrived - started:.1f} s, "
              f"during {moves[0]} and {moves[1]} moves of the two sandboxes")
        assert min(moves) >= 2

        assert_same(dump_of(frr.router), table.as_heard([ASN, 65001], frr.ours))
        backbone.assert_no_reset()
        assert bird.router.bfd_is_up()
        for name in ("near", "far"):
            assert "control_limit" not in site.json(f"show circuits {name}")["drops"]


def describe(round_trips_ms):
    ranked = sorted(round_trips_ms)
    median, p99, longest = (ranked[int(share * (len(ranked) - 1))] for share in (0.5, 0.99, 1))
    return f"{len(ranked)} pings, median {median} ms, 99% {p99} ms, longest {longest} ms"


@pytest.mark.parametrize("way", ["import_policy", "export_policy"])
def test_a_change_of_policy_sends_only_the_differences_and_loses_no_packet(world, table, way):
    with closing(Backbone(world, Speaker, hold_s=90)) as backbone:
        acme = backbone.add_customer("acme")
        source, sink = (acme.add_router(asn, passive=True) for asn in (65001, 65002))
        west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
        (source if way == "import_policy" else sink).neighbour[way] = "changing"
        acme.config["policies"].append(policy := {"name": "changing", "terms": [{"action": "accept"}]})
        backbone.apply()
        assert source.router.join(source) and sink.router.join(sink)
        source.router.send(table.updates([65001], source.theirs))
        heard = sink.router
        heard.wait(lambda: len(heard.routes) == table.size, PATIENCE_S)

        whole = table.as_heard([ASN, 65001], sink.ours)
        # The /22s go, and the /16s are tagged.
        changed = {key: attributes for key, attributes in whole.items() if (key[0], key[1][0]) != (IPV4, 22)}
        tagged = [key for key in whole if (key[0], key[1][0]) == (IPV4, 16)]
        for key in tagged:
            changed[key] = {**whole[key], COMMUNITIES: whole[key].get(COMMUNITIES, b"") + numbers(ASN << 16 | 16)}
        gone = len(whole) - len(changed)
        terms = [{"match": {"prefixes": ["0.0.0.0/0 ge 22 le 22"]}, "action": "reject"},
                 {"match": {"prefixes": ["0.0.0.0/0 ge 16 le 16"]}, "set": {"add_communities": [f"{ASN}:16"]}}]
        idle_term = {"match": {"as_path": "_64499_"}, "action": "reject"}

        ping = Ping(west.machine, east.address["ipv4"], interval_s=0.002)
        time.sleep(3 if FULL else 0)
        print(f"\n{way} over {table.size} routes\n  at rest: {describe(ping.round_trips_ms())}")
        ping.stop()
        for title, first_terms, expected, announced, withdrawn, moving in (
                ("a term that matches nothing", [idle_term], whole, 0, 0, False),
                ("reject some and tag some", terms, changed, len(tagged), gone, False),
                ("and back", [], whole, len(tagged) + gone, 0, False),
                ("again, while it moves", terms, changed, len(tagged), gone, True)):
            backbone.mover = Mover(backbone.site, ["acme"]) if moving else None
            heard.announced = heard.withdrawn = 0
            policy["terms"] = [*first_terms, {"action": "accept"}]
            ping, started = Ping(west.machine, east.address["ipv4"], interval_s=0.002), time.monotonic()
            backbone.apply()
            took = time.monotonic() - started
            title += f" ({backbone.mover.moves['acme']} moves)" if moving else ""
            heard.wait(lambda: heard.announced >= announced and heard.withdrawn >= withdrawn, PATIENCE_S)
            ping.stop()
            print(f"  {title}: in effect in {took:.2f} s, {heard.announced} announced, {heard.withdrawn} withdrawn; "
                  + describe(ping.round_trips_ms()))
            assert_same(heard.routes, expected)
            assert (heard.announced, heard.withdrawn) == (announced, withdrawn)
        assert source.router.established and heard.established


def test_paging_through_it_loses_no_packet(world, table):
    with closing(Backbone(world, Speaker, hold_s=90)) as backbone:
        acme = backbone.add_customer("acme")
        source = acme.add_router(65001, passive=True)
        west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
        backbone.apply()
        assert source.router.join(source)
        source.router.send(table.updates([65001], source.theirs))
        eventually(lambda: acme.peer(source)["accepted"] == table.size, PATIENCE_S)

        ping = Ping(west.machine, east.address["ipv4"], interval_s=0.002)
        time.sleep(10 if FULL else 0)
        ping.stop()
        print(f"\nat rest: {describe(ping.round_trips_ms())}")
        ping, started = Ping(west.machine, east.address["ipv4"], interval_s=0.002), time.monotonic()
        prefixes = backbone.site.perch(f"show routes acme --peer {source.theirs['ipv4']} | cut -d' ' -f1").split()[1:]
        took = time.monotonic() - started
        ping.stop()
        print(f"paging through {table.size} routes in {took:.1f} s: {describe(ping.round_trips_ms())}")
        assert len(prefixes) == len(set(prefixes)) == table.size
