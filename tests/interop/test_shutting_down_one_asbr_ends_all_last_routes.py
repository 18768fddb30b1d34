"""With both hosts lost, the unused one of two ASBRs is shut down. The gate drops the last routes by every other PE
too."""

import json
import time
from contextlib import closing

import pytest
from border_network import vpn
from scripted_core import Core, arrivals, from_office
from test_asbr_routes import CORE_ASN, FAR, FIRST, OWN, SECOND
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("QC14", r"after := passed\(\)")
@pytest.mark.parametrize("key", ["shutdown", "graceful_shutdown"], ids=["shutdown", "control_graceful_shutdown"])
def test_other_last_routes_go_on_forwarding(world, key):
    with closing(Core(world)) as net:
        first, second = net.add_asbr(FIRST), net.add_asbr(SECOND)
        acme = net.add("acme", OWN, vpn=vpn(1, external=True))
        branch = net.add("branch", "10.3.0.0/24", tenant="acme", vpn=vpn(1))
        first.offer(FAR)
        second.offer(FAR, path=[CORE_ASN, CORE_ASN])
        net.apply()

        def passed():
            return {"to the first ASBR": len(arrivals(from_office(acme, "10.1.0.1", "10.2.0.1"), first.port)),
                    "to the branch": len(arrivals(from_office(acme, "10.1.0.1", "10.3.0.1"), branch.port)),
                    "from the branch": len(arrivals(from_office(branch, "10.3.0.1", "10.1.0.1"), acme.port))}

        eventually(lambda: set(passed().values()) == {3} and net.site.customer("acme")["protected"])
        net.site.kill(*net.site.names("host"))
        time.sleep(2)
        assert set(passed().values()) == {3}, "before the change"
        second.config[key] = True
        net.site.perch("apply --unchecked -f -", stdin=json.dumps(net.document("ams")))
        time.sleep(1)
        assert set((after := passed()).values()) == {3}, after
