"""A hub has an aggregate, and longer routes to its spokes inside it. Packets between the spokes are discarded."""

from contextlib import closing

import pytest
from scripted_core import Core, arrivals, from_office
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("QC11", r'assert arrivals\(from_office\(north, "10.2.0.1", "10.3.0.1"\)')
@pytest.mark.parametrize("aggregates", [["10.0.0.0/8"], []], ids=["aggregate", "control_none"])
def test_spokes_packets_go_to_the_hubs_router(world, aggregates):
    with closing(Core(world)) as net:
        hub = net.add("hub", "0.0.0.0/0", "10.1.0.0/24", tenant="bank", aggregates=aggregates,
                      vpn={"import_targets": ["64500:2"], "export_targets": ["64500:1"]})
        north, _ = (net.add(f"spoke{number}", f"10.{number}.0.0/24", tenant="bank",
                            vpn={"import_targets": ["64500:1"], "export_targets": ["64500:2"]}) for number in (2, 3))
        net.apply()
        eventually(lambda: "10.3.0.0/24" in hub.router.prefixes()
                   and bool(arrivals(from_office(north, "10.2.0.1", "10.1.0.1"), hub.port)))
        assert arrivals(from_office(north, "10.2.0.1", "10.3.0.1"), hub.port), net.site.perch(
            "trace hub 10.2.0.1 10.3.0.1")
