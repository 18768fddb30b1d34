"""By the recipe of docs/counters.md, a circuit that takes over a name must not be billed twice."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from routers import Bird
from test_billing import FRAME_BYTES, start_prometheus, traffic
from world import eventually

pytestmark = pytest.mark.long

SERIES = 'perch_circuit_received_bytes_total{customer="acme",circuit!="core"}'


@pytest.mark.parametrize("name", [pytest.param("london-2", id="control"), "london"])
def test_a_replacement_circuit_is_billed_once(world, name):
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        _, source, target = (Host(backbone, acme, number) for number in (1, 2, 3))
        old, new, _ = acme.config["circuits"]
        old["name"], new["name"] = "london", "london-new"
        value_of = start_prometheus(backbone.site)
        backbone.start()
        eventually(lambda: source.reaches(target.address["ipv4"]) and value_of(f"count({SERIES})") == 3)
        with traffic(source, target) as sent:
            time.sleep(3)
        time.sleep(3)

        acme.config["circuits"].remove(old)
        new["name"] = name
        backbone.apply()
        time.sleep(5)

        assert value_of(f"sum(increase({SERIES}[1d]))") == pytest.approx(len(sent) * FRAME_BYTES, rel=0.25)
