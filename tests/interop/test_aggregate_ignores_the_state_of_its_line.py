"""One office has two lines, each on a customer of its own, and each announces only the office's aggregate. A third
customer sends to the office. The controls announce the longer route instead."""

import time
from contextlib import closing

import pytest
from border_network import FLOWS, Flows, Network, Sink, vpn
from recoveries import wait_until_protected
from world import eventually

pytestmark = pytest.mark.long

WHOLE, LAN = "10.64.0.0/16", "10.64.1.0/24"
# As in docs/config.md.
SUMMARY = {"name": "summary", "terms": [{"match": {"protocol": "aggregate"}, "set": {"add_communities": ["64500:8"]}},
                                        {"match": {"prefixes": ["10.0.0.0/8 ge 9"]}, "action": "reject"},
                                        {"action": "accept"}]}
summarised = pytest.mark.parametrize("aggregates", [True, False], ids=["aggregates", "control"])


def add_line(net, name, aggregates, *prefixes):
    line = net.add(name, *prefixes, tenant="bank", vpn=vpn(1))
    if aggregates:
        line.config["aggregates"] = [WHOLE]
        line.config["policies"].append(SUMMARY)
        line.config["vpn"]["export_policy"] = "summary"
    line.sink = Sink(line.router.machine, LAN)
    return line


def start(net, *lines):
    far = net.add("far", "10.99.0.0/16", tenant="bank", vpn=vpn(1))
    flows = Flows(far.router.machine, "10.99.0.1")
    net.apply()
    wait_until_protected(net.site)
    eventually(lambda: all(router.established for router in net.routers))
    time.sleep(3)

    def arrivals():
        return flows.arrivals("10.64.1", *(line.sink for line in lines), wait_s=1)

    eventually(lambda: sum(arrivals()) == FLOWS)
    return arrivals


@pytest.mark.known_bug("QD2", "the drained line still carries the packets")
@summarised
def test_graceful_shutdown_moves_the_traffic(world, aggregates):
    with closing(Network(world)) as net:
        lines = [add_line(net, name, aggregates, LAN) for name in ("one", "two")]
        arrivals = start(net, *lines)
        used = arrivals().index(FLOWS)
        lines[used].neighbour["graceful_shutdown"] = True
        net.apply()
        time.sleep(8)
        print("seen: line", used, "is drained; arrivals", after := arrivals())
        assert after[used] == 0 and sum(after) == FLOWS, "the drained line still carries the packets"


@pytest.mark.known_bug("QD2", "the backup carries the packets")
@summarised
def test_a_floating_static_route_stays_a_backup(world, aggregates):
    with closing(Network(world)) as net:
        backup, main = add_line(net, "backup", aggregates), add_line(net, "main", aggregates, LAN)
        backup.config["static_routes"] = [{"prefix": LAN, "via": [backup.theirs["ipv4"]], "distance": 250}]
        arrivals = start(net, main, backup)
        print("seen: arrivals by the main line and the backup", now := arrivals())
        assert now == [FLOWS, 0], "the backup carries the packets"


@pytest.mark.known_bug("QD2", "still false after 85 s")
@summarised
def test_a_dead_router_is_left_before_its_hold_time(world, aggregates):
    with closing(Network(world, hold_s=90)) as net:
        lines = [add_line(net, name, aggregates, LAN) for name in ("one", "two")]
        for line in lines:
            asn, families, _, restart_s = line.router._options
            line.router._options = asn, families, 90, restart_s
        arrivals = start(net, *lines)
        used = arrivals().index(FLOWS)
        with lines[used].router.machine.cut_off():
            began = time.monotonic()
            eventually(lambda: arrivals()[1 - used] == FLOWS, 85)  # docs/routing.md: ARP asks it within 60 s
            print(f"seen: dark for {time.monotonic() - began:.0f} s")
