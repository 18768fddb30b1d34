"""What is promised of routes and packets, beyond what the audit's routers try."""

import re
import socket
import struct
import time
from contextlib import suppress
from pathlib import Path

from hosts import FAMILIES, Host
from routers import Route
from speaker import (AS_PATH, COMMUNITIES, IPV4, NEXT_HOP, ORIGIN, Speaker, encode_attributes, nlri, numbers, packed, segment,
                     update)
from witness import EAST, WEST
from world import eventually


def test_p14_routes_that_are_not_heard_again_are_withdrawn_explicitly(probe):
    """Both copies are lost, and one router never returns. The reflector keeps its session, so no timer of its own runs."""
    site, (gone, stays) = probe.site, (link.router for link in probe.customers[0].links)
    gone.announce(Route("10.44.0.0/24"))
    eventually(lambda: "10.44.0.0/24" in probe.reflector.prefixes() & stays.prefixes())
    seats = site.seats("acme")
    with gone.machine.cut_off():
        site.kill(seats["owner"], seats["shadow"])
        began = time.monotonic()
        eventually(lambda: site.customer("acme")["established"] == 2, 20)
        connections = probe.reflector.connections(), stays.connections()
        eventually(lambda: "10.44.0.0/24" not in probe.reflector.prefixes() | stays.prefixes(), 120 - (time.monotonic() - began))
        assert connections[0] <= probe.reflector.connections() and connections[1] == stays.connections()


def test_p94_best_paths(probe):
    acme = probe.customers[0]
    west, east = (link.router for link in acme.links)

    def best():
        routes = probe.ask("GET", "customers/acme/show/routes?prefix=10.50.0.0/24")[1]["routes"]
        return [path.get("peer", path["protocol"]) for route in routes for path in route["paths"] if path["status"] == "best"]

    west.announce(Route("10.50.0.0/24", as_path=(65100,)))
    east.announce(Route("10.50.0.0/24"))
    eventually(lambda: best() == [acme.links[1].neighbour["address"]], 10)
    west.announce(Route("10.50.0.0/24", med=50))  # of another AS, so it does not count; its router ID is the lower
    eventually(lambda: best() == [acme.links[0].neighbour["address"]], 10)
    acme.config["static_routes"] = [{"prefix": "10.50.0.0/24"}]
    probe.apply()
    eventually(lambda: best() == ["static"], 10)
    probe.assert_unharmed()


def test_p76_no_more_than_90_s_is_offered(probe):
    link = probe.customers[0].links[0]
    link.neighbour["hold_s"] = link.session.hold_s = 3000
    probe.apply()
    link.router.reconfigure()
    eventually(lambda: bool(re.search(r"Hold timer: +[\d.]+/90\n", link.router.describe(link.session.address))), 20)


def test_p144_packets_wait_three_seconds_at_most(probe):
    west, east = probe.customers[0].links
    absent = east.theirs["ipv4"].removesuffix("2") + "77"
    with (west.router.machine.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender,
          east.router.machine.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver):
        receiver.bind(("", 9100))
        receiver.settimeout(5)
        sender.bind((WEST, 0))
        sent = []
        for number in range(50):
            sender.sendto(bytes([number]), (absent, 9100))
            sent.append(time.monotonic())
            time.sleep(0.1)
        east.router.run(f"ip address add {absent}/24 dev vx{east.vni}")
        for _ in range(30):
            sender.sendto(b"\xff", (absent, 9100))
            time.sleep(0.1)
            if (first := next(iter(peek(receiver)), None)) is not None:
                assert first == 255 or time.monotonic() - sent[first] < 3.3
                return
        raise AssertionError("the neighbour was never found")


def peek(receiver):
    receiver.setblocking(False)
    try:
        return receiver.recv(1)
    except BlockingIOError:
        return b""


def syn_between(source, destination):
    head = struct.pack("!HHIIHH", 43981, 179, 1, 0, 0x5002, 0xFFFF)
    summed = socket.inet_aton(source) + socket.inet_aton(destination) + struct.pack("!HH", socket.IPPROTO_TCP, 20) + head
    return head + struct.pack("!HH", -sum(struct.unpack("!14H", summed)) % 0xFFFF, 0)


def test_p109_p156_a_flood_of_control_packets_costs_nobody_else(probe):
    """One office sends SYNs to the sandbox at many times `control_pps`."""
    acme = probe.customers[0]
    acme.config["limits"] = {"control_pps": 1000}
    probe.apply()
    west, before = acme.links[0], probe.customers[0].links[1].router.connections()
    with west.router.machine.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) as flooder:
        syn, end, sent = syn_between(west.theirs["ipv4"], west.ours["ipv4"]), time.monotonic() + 12, 0
        while time.monotonic() < end:
            for _ in range(50):
                flooder.sendto(syn, (west.ours["ipv4"], 0))
            sent += 50
            time.sleep(0.005)
    assert sent > 36000 and acme.links[1].router.connections() == before
    assert set(probe.resets()) <= {west.router.machine.name} and probe.traffic.longest_gap_s("zenith") < 0.05
    nodes = probe.site.json("nodes")["nodes"]
    assert sum(node.get("counters", {}).get("dropped_control_limit", 0) for node in nodes) > sent / 2


def test_p158_p170_looking_changes_and_shows_nothing_foreign(probe):
    site = probe.site
    probe.customers[1].links[0].router.announce(Route("10.77.0.0/24"))
    eventually(lambda: "10.77.0.0/24" in probe.reflector.prefixes())
    routes = site.customer("acme")["routes"]
    config = (probe.reflector.machine.folder / "config").read_text()
    probe.reflector.reflect(unfiltered(config))
    eventually(lambda: "10.77.0.0/24" in probe.reflector.ask("show route table all export perch_100_64_128_1"))
    time.sleep(2)
    assert "10.77.0.0" not in site.perch("show routes acme") and site.customer("acme")["routes"] == routes
    neighbours = site.json("show neighbours acme")
    site.perch(f"trace acme {EAST} 10.0.1.99", check=False)
    assert [each["address"] for each in site.json("show neighbours acme")["neighbours"]] == [each["address"] for each in neighbours["neighbours"]]


def unfiltered(config):
    """As a reflector that sends every client all VPNs' routes."""
    return re.sub(r"export (where|filter) [^;]*;", "export all;", config)


def test_p143_a_next_hop_is_found_again_at_a_new_mac(probe):
    """Nothing announces the new MAC, and the IPv6 next hop is proxied, so its answers lack Override."""
    acme = probe.customers[0]
    source, sink = Host(probe, acme, 1), Host(probe, acme, 2)
    far = {"ipv4": "10.60.0.1", "ipv6": "fd60::1"}
    sink.run(f"""ip address add {far["ipv4"]}/32 dev lo; ip address add {far["ipv6"]}/128 dev lo; ip address add 10.1.2.9/32 dev lo
                 cd /proc/sys/net/ipv6/conf; echo 1 | tee all/forwarding {sink.device}/proxy_ndp
                 ip neighbour add proxy fd01:2::9 dev {sink.device}""")
    acme.config["static_routes"] = [{"prefix": "10.60.0.0/24", "via": ["10.1.2.9"]}, {"prefix": "fd60::/64", "via": ["fd01:2::9"]}]
    probe.apply()
    ends = {family: (source.udp(family), sink.udp(family, far[family], 9100)) for family in FAMILIES}

    def arriving(word):
        for family, (sender, _) in ends.items():
            sender.sendto(word, (far[family], 9100))
        time.sleep(0.2)
        return {family for family, (_, receiver) in ends.items() if word in list(iter(lambda: peek(receiver), b""))}

    eventually(lambda: arriving(b"a") == set(FAMILIES), 20)
    sink.run(f"ip link set {sink.device} address 02:00:00:00:60:01; ip neighbour replace proxy fd01:2::9 dev {sink.device}")
    assert arriving(b"b") != set(FAMILIES)
    eventually(lambda: arriving(b"c") == set(FAMILIES), 70)


def test_p135_p136_a_full_host_keeps_old_sessions_and_is_left_by_one_that_is_down(probe):
    site, memory_mb = probe.site, 200
    site.perch("drain host-0")
    site.kill("host-0")
    probe.world.run(f"echo 'memory_mb: {memory_mb}' >> site/host-0/node.yaml")
    site.start("host-0")
    time.sleep(2)
    site.perch("undrain host-0")
    old, new = (customer.add_router(65003, daemon=Speaker, families=["ipv4"], hold_s=90, passive=True,
                                    import_policy="none", export_policy="none")
                for customer in probe.customers)
    for customer in probe.customers:
        customer.config["policies"].append({"name": "none", "terms": [{"action": "reject"}]})
    probe.apply()
    others = " ".join(site.names("host")[1:])
    site.attempt(f"drain {others} --timeout 15s")
    assert [site.seats(name)["owner"] for name in ("acme", "zenith")] == ["host-0"] * 2

    def announce(link, which):
        for number in which:
            attributes = {ORIGIN: b"\0", AS_PATH: segment([65003]), NEXT_HOP: packed(link.theirs["ipv4"]),
                          COMMUNITIES: numbers(*range(number << 10, (number << 10) + 950))}
            link.router.send(update(encode_attributes(attributes), nlri(f"20.{number >> 8}.{number & 255}.0/24")))

    def resident_mb():
        return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{site.processes['host-0'].pid()}/status").read_text())[1]) / 1024

    assert old.router.open(old.router.dial(old.ours["ipv4"]), 65003, families=(IPV4,))
    for first in range(0, 60000, 100):
        announce(old, range(first, first + 100))
        time.sleep(0.03)
        if resident_mb() > 0.91 * memory_mb:
            break
    time.sleep(2)
    assert new.router.open(new.router.dial(new.ours["ipv4"]), 65003, families=(IPV4,))
    with suppress(OSError):
        announce(new, range(2000))
    new.router.wait(lambda: new.router.ended)
    for number in range(60000, 60005):  # it has sent no End-of-RIB, and is never quiet for long
        announce(old, [number])
        time.sleep(2)
    assert new.router.notification == (6, 8) and old.router.established and site.seats("zenith")["owner"] == "host-0"
    site.perch(f"undrain {others}")
    eventually(lambda: site.seats("zenith")["owner"] != "host-0", 30)
    assert old.router.established
