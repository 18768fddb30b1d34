"""What docs/sessions.md tells an operator to do, with an operator's token and real routers."""

import json
import re
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from routers import Bird, Frr, Route
from test_internet_edge import number_from_link_local
from world import eventually


def operator_of(site):
    site.perch("token create night-shift --role operator --out operator.yaml")
    return lambda arguments, **options: site.world.run(f"perch --config operator.yaml {arguments}", **options)


def test_a_flapping_router_is_diagnosed_after_a_move_and_a_crash(world):
    with closing(Backbone(world, Bird, hold_s=90)) as backbone:
        acme, site = backbone.add_customer("acme"), backbone.site
        link = acme.add_router(65001, bfd={"interval_ms": 1500}, session={"bfd": True, "bfd_ms": 1500})
        backbone.start()
        perch, peer = operator_of(site), link.neighbour["address"]

        def changes(command, key, reason):
            rows = json.loads(perch(f"{command} --json"))[key]
            return {(row["kind"], row.get("by"), row.get(reason)) for row in rows if row.get("peer") == peer}

        def history():
            return changes("show history acme", "history", "reason")

        restarted = ("bgp_down", "peer", 'received: administrative reset "new line card"')
        cut = ("bfd_down", "path", "nothing heard from the peer")
        link.router.ask("""'restart "perch_*" "new line card"'""")
        eventually(lambda: restarted in history() and acme.peer(link)["state"] == "Established")
        eventually(lambda: acme.peer(link)["bfd"]["state"] == "up")
        with link.router.machine.cut_off():
            eventually(lambda: cut in history())
        site.move("acme")
        eventually(lambda: site.customer("acme")["protected_as_site_allows"])
        site.kill(site.customer("acme")["owner"])

        eventually(lambda: {restarted, cut} <= changes("events --customer acme", "events", "cause"))
        assert re.search(r"bgp_down +acme .* peer +received: administrative reset", perch("events --kind bgp_down"))
        logs = "".join((world.folder / f"{host}.log").read_text() for host in site.names("host"))
        assert f"event=bfd_down customer=acme peer={peer} by=path" in logs


@pytest.mark.parametrize("daemon", [Bird, Frr])
def test_a_router_is_told_why_it_is_cleared_or_disabled(world, daemon):
    with closing(Backbone(world, daemon, hold_s=90, reflector=Bird)) as backbone:
        acme = backbone.add_customer("acme")
        link = acme.add_router(65001)
        backbone.start()
        perch, peer = operator_of(backbone.site), link.neighbour["address"]

        def was_told(text):
            return any(text in log.read_text() for log in link.router.machine.folder.glob("*.log"))

        assert perch(f"clear acme {peer} -m 'ticket 4711'") == "cleared 1 session of acme\n"
        eventually(lambda: was_told("ticket 4711") and acme.peer(link)["state"] == "Established")
        assert "hard clear by night-shift" in perch(f"show history acme --peer {peer}")

        perch(f"disable acme {peer} -m 'back at 03:00'")
        eventually(lambda: was_told("back at 03:00") and "it is disabled" in perch("show peers acme"))
        backbone.site.move("acme")
        perch(f"enable acme {peer}")
        eventually(lambda: acme.peer(link)["state"] == "Established")
        audit = backbone.site.perch("audit")
        for verb in ("clear", "disable", "enable"):
            assert re.search(f"night-shift .*/{verb} peer={peer}", audit), audit


def test_routes_are_shown_each_way_sent_again_and_let_back_after_a_limit(world):
    with closing(Backbone(world, Bird, hold_s=90)) as backbone:
        acme = backbone.add_customer("acme")
        acme.config["policies"].append({"name": "some", "terms": [
            {"match": {"prefixes": ["172.16.3.0/24"]}, "action": "reject"}, {"set": {"med": 7}, "action": "accept"}]})
        link = acme.add_router(65001, [Route("172.16.1.0/24")], export_policy="some", default_originate=True,
                               max_prefix={"limit": 1, "retry_s": 0})
        acme.add_router(65002, [Route("172.16.2.0/24"), Route("172.16.3.0/24"), Route("2001:db8:2::/48")])
        backbone.start()
        perch, peer = operator_of(backbone.site), link.neighbour["address"]

        def shown(view):
            rows = json.loads(perch(f"show routes acme --peer {peer} --{view} --json"))["routes"]
            return {row["prefix"] for row in rows}

        sent = {"0.0.0.0/0", "::/0", "172.16.2.0/24", "2001:db8:2::/48"}
        eventually(lambda: shown("advertised") == link.router.prefixes() == sent)
        eventually(lambda: shown("received") == {"172.16.1.0/24"})
        assert re.search(r"172.16.2.0/24 +- +7 +64500 65002", perch(f"show routes acme --peer {peer} --advertised"))

        heard, read = link.router.updates_from(link.session.address), acme.peer(link)["counters"]["updates_received"]
        perch(f"clear acme {peer} --soft-out")
        eventually(lambda: link.router.updates_from(link.session.address) >= heard + len(sent))
        perch(f"clear acme {peer} --soft-in")
        eventually(lambda: acme.peer(link)["counters"]["updates_received"] > read)
        assert "no limit holds it down" in perch(f"clear acme {peer} --prefix-limit 2>&1", check=False)
        backbone.assert_no_reset()

        link.router.announce(Route("172.16.9.0/24"))
        eventually(lambda: "held down: sent: maximum number of prefixes reached" in perch("show peers acme"))
        link.router.withdraw("172.16.9.0/24")
        backbone.site.move("acme")
        assert perch("clear acme all --prefix-limit") == "cleared 1 session of acme\n"
        eventually(lambda: shown("received") == {"172.16.1.0/24"})


def test_a_disabled_circuit_carries_nothing_and_its_static_route_goes(world):
    with closing(Backbone(world, Bird, hold_s=90)) as backbone:
        acme = backbone.add_customer("acme", static_routes=[{"prefix": "172.20.0.0/24", "via": ["10.1.2.2"]}])
        west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
        backbone.start()
        perch = operator_of(backbone.site)
        eventually(lambda: west.reaches(east.address["ipv4"]) and "172.20.0.0/24" in perch("show fib acme"))

        perch("disable acme acme-2")
        eventually(lambda: not west.reaches(east.address["ipv4"], "-W 1"))
        assert not east.reaches(east.ours["ipv4"], "-W 1")
        eventually(lambda: "172.20.0.0/24" not in perch("show fib acme") and west.reaches(west.ours["ipv4"]))
        assert "acme-2 (disabled)" in perch("show circuits acme")
        # Its switch may well be off, and must not keep the gate from moving.
        with east.machine.cut_off():
            backbone.site.move("acme", "gate")
        perch("enable acme acme-2")
        eventually(lambda: west.reaches(east.address["ipv4"], "-W 1") and "172.20.0.0/24" in perch("show fib acme"))


def test_of_two_routers_with_one_link_local_address_only_the_named_one_is_touched(world):
    with closing(Backbone(world, Bird, hold_s=90)) as backbone:
        acme = backbone.add_customer("acme")
        for number in range(2):
            number_from_link_local(acme, acme.add_router(65001 + number, [Route(f"fd24:{number + 1}::/48")],
                                                         families=["ipv6"]))
        backbone.start()
        perch = operator_of(backbone.site)

        def resets():
            peers = json.loads(perch("show peer acme fe80::2 --json"))["peers"]
            return {peer["options"]["circuit"]: (peer["resets"], peer["state"]) for peer in peers}

        eventually(lambda: "fd24:2::/48" in perch("show routes acme --peer fe80::2 --circuit acme0 --advertised"))
        assert "circuit: is needed" in perch("clear acme fe80::2 2>&1", check=False)
        perch("clear acme fe80::2 --circuit acme0")
        eventually(lambda: resets() == {"acme0": (1, "Established"), "acme1": (0, "Established")})
        perch("disable acme fe80::2 --circuit acme1")
        eventually(lambda: resets() == {"acme0": (1, "Established"), "acme1": (1, "Idle")})
