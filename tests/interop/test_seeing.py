"""What an operator can find out: explain, trace, ping, capture and events.

    west ─┐                          ┌─ east
    a, b ─┤─ near ══ backbone ══ far ┘          a and b are BIRDs
    next ─┘ (MTU 1400)
"""

import json
import signal
from contextlib import closing

import pytest
from backbone import REFLECTOR, Backbone
from hosts import FAMILIES, Host, Ping
from routers import Bird, Route
from world import World, eventually

POLICIES = [
    {"name": "in", "terms": [{"name": "tag", "set": {"add_communities": ["64500:7"]}, "action": "next"},
                             {"name": "bogons", "match": {"prefixes": ["192.168.0.0/16 le 32"]}, "action": "reject"},
                             {"name": "rest", "action": "accept"}]},
    {"name": "out", "terms": [{"name": "secret", "match": {"prefixes": ["10.66.0.0/16"]}, "action": "reject"},
                              {"name": "others", "set": {"med": 9}, "action": "accept"}]}]
NO_SSH = {"name": "no-ssh", "rules": [{"action": "deny", "protocol": "tcp", "destination_port": 22}, {"action": "permit"}]}


class Network:
    def __init__(self, backbone):
        self.site = backbone.site
        near = backbone.add_customer("near", advertise_connected=True, acls=[NO_SSH])
        far = backbone.add_customer("far", advertise_connected=True)
        near.config["policies"] += POLICIES
        self.a = near.add_router(65001, import_policy="in", routes=[
            Route("10.50.0.0/16"), Route("10.66.0.0/16"), Route("192.168.1.0/24"),
            Route("10.55.0.0/16", communities=frozenset({"65535:65281"}))])
        self.b = near.add_router(65002, export_policy="out", routes=[Route("10.50.0.0/16", (65100,))])
        self.west, self.next, self.east = Host(backbone, near, 1), Host(backbone, near, 2, 1400), Host(backbone, far, 3)
        self.west.circuit.update(acl_in="no-ssh", urpf="strict")
        backbone.start()
        for address in self.east.address.values():
            eventually(lambda: self.west.reaches(address))
        eventually(lambda: [self.site.peers("near")[link.theirs["ipv4"]]["received"] for link in (self.a, self.b)] == [4, 1])

    def explain(self, prefix):
        answer = self.site.json(f"explain near {prefix}")
        return {path.get("peer"): path for path in answer["paths"]}, {peer["peer"]: peer for peer in answer["peers"]}

    def ping(self, arguments):
        return json.loads(self.site.perch(f"ping near --json -c 1 --timeout-ms 2000 {arguments}", check=False))["echoes"][0]

    def start(self, name, arguments):
        return self.site.world.start(name, f"perch --config site/admin.yaml {arguments}"), self.site.world.folder / f"{name}.log"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with closing(World(tmp_path_factory.mktemp("seeing"))) as world, closing(Backbone(world, Bird, hosts=4)) as backbone:
        yield Network(backbone)


def test_explain_names_the_term_and_the_step_and_agrees_with_the_routers(network):
    a, b = network.a.theirs["ipv4"], network.b.theirs["ipv4"]
    paths, peers = network.explain("10.50.1.2")
    assert (paths[a]["reason"], paths[b]["reason"]) == ("won on AS path length", "lost on AS path length")
    assert (paths[a]["terms"], paths[a]["received"]["communities"], paths[a]["communities"]) == (["tag", "rest"], [], ["64500:7"])
    assert peers[a]["reason"] == "the best path came from this peer"
    assert (peers[b]["terms"], peers[b]["as_path"], peers[b]["med"]) == (["others"], "64500 65001", 9)
    assert "target:64500:1" in peers[REFLECTOR]["communities"]

    assert network.explain("192.168.1.0/24")[0][a]["reason"] == "rejected by term bogons of the import policy"
    assert network.explain("10.66.0.0/16")[1][b]["reason"] == "rejected by term secret of the export policy"
    assert network.explain("10.55.0.0/16")[1][b]["reason"] == "it carries NO_EXPORT"
    assert network.explain("10.1.3.0/24")[1][REFLECTOR]["reason"] == "the best path came from this peer"
    assert network.explain("10.99.0.0/16")[0] == {}
    assert "import terms  tag" in network.site.perch("explain near 10.50.0.0/16")

    prefixes = {route["prefix"] for route in network.site.json("show routes near")["routes"]}
    said_to_be_sent = {prefix for prefix in prefixes if network.explain(prefix)[1][b]["advertised"]}
    eventually(lambda: network.b.router.prefixes() == said_to_be_sent)


@pytest.mark.parametrize("family", FAMILIES)
def test_trace_tells_what_would_happen_and_changes_nothing(network, family):
    west, near_by, east = (host.address[family] for host in (network.west, network.next, network.east))
    unknown = near_by + "9"

    def trace(arguments):
        return network.site.json(f"trace near {arguments}")

    before = network.site.json("show circuits near")
    through = trace(f"{west} {east} --protocol tcp --port 80")
    assert [step["step"] for step in through["steps"]] == "receive martian urpf acl_in policer ttl route mtu neighbour".split()
    assert (through["verdict"], through["next_hop"]["kind"], through["sent"][0]["ttl"]) == ("forwarded", "backbone", 63)
    denied = trace(f"{west} {east} --protocol tcp --port 22")
    assert denied["steps"][-1] == {"step": "acl_in", "passed": False, "detail": "rule 1 of no-ssh denies it"}
    assert denied["sent"][0]["icmp"] == "prohibited"
    assert trace(f"{east} {west}")["sent"][0]["circuit"] == network.west.circuit["name"]
    assert trace(f"{near_by} {east} --circuit {network.west.circuit['name']}")["reason"] == "urpf"
    assert trace(f"{west} {near_by} --size 1500")["reason"] == "too_big"
    assert trace(f"{west} {east} --ttl 1")["sent"][0]["icmp"] == "time exceeded"
    assert trace(f"{west} {network.west.ours[family]}")["verdict"] == "answered"
    assert trace(f"{west} {network.west.ours[family]} --protocol tcp --port 179")["verdict"] == "delivered"
    assert trace(f"{west} {unknown}")["verdict"] == "held"
    assert "dropped: acl_in" in network.site.perch(f"trace near {west} {east} --protocol tcp --port 22")
    assert "source: 'x' is not an address" in network.site.perch(f"trace near x {east} 2>&1", check=False)

    after = network.site.json("show circuits near")
    assert after["forwarded_packets"] == before["forwarded_packets"]
    assert not {"acl_in", "urpf", "too_big"} & after["drops"].keys()
    assert unknown not in network.site.perch("show neighbours near")


@pytest.mark.parametrize("family", FAMILIES)
def test_ping_reaches_hosts_on_circuits_and_across_the_backbone(network, family):
    for host, ttl in ((network.next, 64), (network.east, 63)):
        heard = host.icmp_count(family, "InEchos")
        echo = network.ping(host.address[family])
        assert (echo["outcome"], echo["from"], echo["ttl"]) == ("reply", host.address[family], ttl)
        assert host.icmp_count(family, "InEchos") == heard + 1
    expired = network.ping(f"{network.east.address[family]} --ttl 1")
    assert (expired["icmp"], expired["from"]) == ("time exceeded", network.east.ours[family])
    assert network.ping(f"{network.next.address[family]}7")["outcome"] == "unresolved"
    assert "2 sent, 2 answered" in network.site.perch(f"ping near {network.east.address[family]} -c 2 -i 0 --timeout-ms 2000")
    assert "no_route" in network.site.perch("ping near 203.0.113.9 2>&1", check=False)


def test_a_capture_has_every_packet_while_owner_and_gate_move(network):
    site = network.site
    capture, log = network.start("capture", "capture near -w near.pcapng")
    eventually(lambda: "capturing" in log.read_text())
    ping = Ping(network.west.machine, network.east.address["ipv4"])
    for part in ("owner", "gate", "owner", "gate", "gate"):
        site.move("near", part)
    sent = ping.stop()
    capture.signal(signal.SIGINT)
    eventually(lambda: ", 0 missed" in log.read_text())

    rows = [line.split() for line in site.world.run(
        "tshark -n -r near.pcapng -Y icmp.seq -T fields -e icmp.seq -e frame.interface_name -e frame.packet_flags_direction "
        "-e icmp.type").splitlines()]
    west = network.west.circuit["name"]
    for number in range(1, sent + 1):
        way = sorted((circuit, int(direction, 16), kind) for seq, circuit, direction, kind in rows if int(seq) == number)
        assert way == sorted([(west, 1, "8"), ("core", 2, "8"), ("core", 1, "0"), (west, 2, "0")]), number
    assert site.world.run("tshark -n -r near.pcapng -Y _ws.malformed") == ""
    assert "/capture" in site.perch("audit")
    assert site.perch("capture near --circuit core -c 2 | tshark -r - -T fields -e frame.interface_name").split() == ["core"] * 2


def test_events_give_the_cause_and_duration_of_moves_and_failovers(network):
    site = network.site
    _, log = network.start("events", "events --customer far --follow --json")

    def told(**wanted):
        events = [json.loads(line) for line in log.read_text().split("\n")[:-1]]
        assert {event["customer"] for event in events} == {"far"}
        assert len({event["sequence"] for event in events}) == len(events)
        found = [event for event in events if wanted.items() <= event.items()]
        assert found, events
        return found[-1]

    first = site.customer("far")["owner"]
    site.move("far")
    second = site.customer("far")["owner"]
    moved = eventually(lambda: told(kind="moved", what="owner", to=second))
    assert (moved["from"], moved["cause"]) == (first, "requested") and 0 < moved["duration_s"] < 60
    eventually(lambda: any(event["sequence"] == moved["sequence"] and event.get("pause_s", 0) > 0
                           for event in site.json("events --customer far")["events"]))

    eventually(lambda: (far := site.customer("far"))["protected"] and "move" not in far)
    site.kill(second)
    promoted = eventually(lambda: told(kind="promoted"))
    assert promoted["from"] == second and second in promoted["cause"] and 0 < promoted["duration_s"] < 60
    assert "requested" in site.perch("events --customer far")

    eventually(lambda: (far := site.customer("far"))["protected"] and "move" not in far)
    gate = site.customer("far")["gate"]
    site.kill(gate)
    assert eventually(lambda: told(kind="recovered", cause=f"{gate} is gone"))["duration_s"] > 0
