"""Switches that are set up wrongly: the status must name each, and be healthy again once it is mended."""

import json
import socket
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from routers import Bird
from world import eventually

UNKNOWN, BROADCAST = "00:00:00:00:00:00", "ff:ff:ff:ff:ff:ff"
SANDBOX_MAC = "02:aa:00:00:00:01"
BFD_PORT = 3784


def status(site):
    return json.loads(site.perch("status --json", check=False))


def await_problem(site, kind):
    def find():
        answer = status(site)
        found = [problem for problem in answer["problems"] if problem["kind"] == kind]
        assert len(found) == 1 and answer["verdict"] == "degraded", answer
        return found[0]
    return eventually(find, 30)


def await_health(site):
    def check():
        answer = status(site)
        assert answer["verdict"] == "healthy", answer
    eventually(check)


def add_next_hop(backbone, customer, number, family="ipv4"):
    """A host that a static route names. There is no BGP session whose failure would give a fault away."""
    host = Host(backbone, customer, number)
    prefix = f"172.16.{number}.0/24" if family == "ipv4" else f"fd72:{number}::/32"
    customer.config.setdefault("static_routes", []).append({"prefix": prefix, "via": [host.address[family]]})
    return host


def edit_list(host, verb, mac, node):
    host.run(f"bridge fdb {verb} {mac} dev {host.device} dst {node}")


def test_a_switch_that_has_never_answered_is_named(world):
    with closing(Backbone(world, Bird)) as backbone:
        site, host = backbone.site, add_next_hop(backbone, backbone.add_customer("acme"), 1)
        with host.machine.cut_off():
            backbone.start()
            message = await_problem(site, "switch_silent")["message"]
            assert f"switch {host.machine.address}" in message and "floods to every I/O node" in message
        await_health(site)


@pytest.mark.parametrize("dropped", ["udp dport 4789", "udp dport 4789 udp sport != 4789"], ids=["all", "flow_ports"])
def test_a_switch_that_gets_no_packets_is_named_although_its_router_is_heard(world, dropped):
    with closing(Backbone(world, Bird)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        acme.config["identity"]["mac"] = SANDBOX_MAC
        link = acme.add_router(65001)
        link.router.run(f"ip neighbour replace {link.ours['ipv4']} lladdr {SANDBOX_MAC} dev vx{link.vni}")
        link.router.run("nft -f -", stdin=f"""table ip firewall {{ chain input {{ type filter hook input priority 0;
            {dropped} drop; }}; }}""")
        backbone.start(wait=False)
        with link.router.machine.socket(socket.AF_INET, socket.SOCK_DGRAM) as bfd:
            def is_named():
                bfd.sendto(bytes(24), (link.ours["ipv4"], BFD_PORT))
                [circuit] = [row for row in site.json("show circuits acme")["circuits"] if row["vni"] == link.vni]
                kinds = [problem["kind"] for problem in status(site)["problems"]]
                return circuit["received_packets"] >= 20 and "switch_silent" in kinds
            eventually(is_named, 30)
        link.router.run("nft delete table ip firewall")
        await_health(site)


def test_a_switch_that_carries_traffic_is_sound_although_its_router_ignores_probes(world):
    with closing(Backbone(world, Bird)) as backbone:
        site, host = backbone.site, add_next_hop(backbone, backbone.add_customer("acme"), 1)
        host.run("nft -f -", stdin="""table arp strict { chain input { type filter hook input priority 0;
            arp saddr ip != 10.1.1.1 drop; }; }""")
        backbone.start()
        eventually(lambda: host.reaches(host.ours["ipv4"]))
        await_health(site)
        assert status(site)["switches"] == {"ready": 1, "desired": 2}
        site.perch(f"drain {site.customer('acme')['gate']} --unprotected")
        assert "switch_silent" not in [problem["kind"] for problem in status(site)["problems"]]


@pytest.mark.parametrize("old_gate", ["runs_on", "restarts"])
def test_a_switch_that_has_not_followed_a_move_is_named(world, old_gate):
    with closing(Backbone(world, Bird)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        acme.config["identity"]["mac"] = SANDBOX_MAC
        host = add_next_hop(backbone, acme, 1)
        backbone.start()
        await_health(site)
        gate = site.customer("acme")["gate"]
        host.run(f"bridge fdb replace {SANDBOX_MAC} dev {host.device} dst {site.addresses[gate]} static")
        host.machine.start("ping", f"ping -n -i 0.2 {host.ours['ipv4']}")
        site.move("acme", "gate")
        if old_gate == "restarts":
            site.kill(gate)
            site.start(gate)
        problem = await_problem(site, "switch_not_following")
        assert f"switch {host.machine.address}" in problem["message"] and problem["customers"] == ["acme"]

        edit_list(host, "del", SANDBOX_MAC, site.addresses[gate])
        await_health(site)
        assert host.reaches(host.ours["ipv4"])


@pytest.mark.parametrize("family, flooded", [("ipv4", UNKNOWN), ("ipv6", UNKNOWN), ("ipv4", BROADCAST)],
                         ids=["ipv4", "ipv6", "no_unknown_unicast"])
def test_a_node_that_is_missing_from_one_circuits_flood_list_is_named_and_gets_no_gate(world, family, flooded):
    with closing(Backbone(world, Bird)) as backbone:
        site, host = backbone.site, add_next_hop(backbone, backbone.add_customer("acme"), 1, family)
        for node in site.io_addresses if flooded == BROADCAST else []:
            edit_list(host, "del", UNKNOWN, node)
            edit_list(host, "append", BROADCAST, node)
        backbone.start()
        await_health(site)
        gate = site.customer("acme")["gate"]
        [other] = set(site.names("io")) - {gate}

        edit_list(host, "del", flooded, site.addresses[other])
        problem = await_problem(site, "not_in_flood_list")
        assert problem["nodes"] == [other]
        assert f"switch {host.machine.address} (VNI {host.vni}); add {site.addresses[other]} " in problem["message"]
        refusal = f"{other} is not in the flood list of switch {host.machine.address}"
        assert refusal in site.perch(f"move acme --to {other} 2>&1", check=False)
        assert refusal in site.perch(f"drain {gate} --dry-run 2>&1", check=False)

        edit_list(host, "append", flooded, site.addresses[other])
        await_health(site)
        site.perch(f"move acme --to {other}")


def test_a_switch_that_sends_broadcasts_to_all_nodes_and_unknown_unicast_to_one_is_sound(world):
    with closing(Backbone(world, Bird)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        sound, faulty = (add_next_hop(backbone, acme, number) for number in (1, 2))
        backbone.start()
        await_health(site)
        [other] = set(site.names("io")) - {site.customer("acme")["gate"]}
        for node in site.io_addresses:
            edit_list(sound, "append", BROADCAST, node)
        edit_list(sound, "del", UNKNOWN, site.addresses[other])

        # By the time that a later fault has been found, the first switch has been tested as often.
        edit_list(faulty, "del", UNKNOWN, site.addresses[other])
        await_problem(site, "not_in_flood_list")
        edit_list(faulty, "append", UNKNOWN, site.addresses[other])
        await_health(site)
        accused = [event["message"] for event in site.json("events")["events"] if event["kind"] == "not_in_flood_list"]
        assert accused == [f"{other} is missing from a flood list of switch {faulty.machine.address}"]
        site.perch(f"move acme --to {other}")
