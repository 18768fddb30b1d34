"""An aggregate must not draw packets to a line that is being drained, or to a router that is dead.

One office has a line to each of two sandboxes. Both send only the aggregate, by the policy in docs/config.md. The first
one's only route inside it gets GRACEFUL_SHUTDOWN and a preference of 0, but its aggregate keeps 100.
"""

from contextlib import closing
from typing import Any

import pytest
from border_network import vpn
from scripted_core import Core, arrivals, from_office
from world import World, eventually

pytestmark = pytest.mark.long

WHOLE, PART = "10.64.0.0/16", "10.64.1.0/24"
SUMMARY = {"name": "summary", "terms": [{"match": {"protocol": "aggregate"}},
                                        {"match": {"prefixes": [f"{WHOLE} ge 17"]}, "action": "reject"},
                                        {"action": "accept"}]}


@pytest.mark.known_bug("QP3", r"assert arrived\(\) == \[0, 3\]")
@pytest.mark.parametrize("aggregates", [[WHOLE], []], ids=["aggregate", "control_no_aggregate"])
@pytest.mark.parametrize("event", ["drained", "dead"])
def test_packets_take_the_other_line(world: World, event: str, aggregates: list[str]) -> None:
    with closing(Core(world)) as net:
        net.hold_s = 90

        def line(name: str) -> Any:
            link = net.add(name, PART, tenant="acme", asn=65001, aggregates=aggregates,
                           vpn=vpn(1, export_policy="summary" if aggregates else "all"))
            link.config["policies"].append(SUMMARY)
            return link

        first, second = line("first"), line("second")
        far = net.add("far", "10.9.0.0/24", tenant="acme", vpn=vpn(1))
        net.apply()

        def arrived() -> list[int]:
            return [len(arrivals(from_office(far, "10.9.0.1", "10.64.1.1"), each.port)) for each in (first, second)]

        def first_lines_route() -> Any:
            paths = net.site.json(f"show routes first {PART}")["routes"][0]["paths"]
            return next(path for path in paths if path["next_hop"]["address"] == first.theirs["ipv4"])

        net.wait_until_healthy()
        eventually(lambda: arrived() == [3, 0])
        if event == "drained":
            first.neighbour["graceful_shutdown"] = True
            net.apply()
        else:  # its session lasts until the hold time is over, but it is known to answer no ARP well before that
            first.router.machine.run("ip link set uplink down")
        eventually(lambda: first_lines_route().get("local_pref") == 0, within_s=100)

        def takes_the_second_line() -> None:
            assert arrived() == [0, 3]

        eventually(takes_the_second_line, within_s=10)
