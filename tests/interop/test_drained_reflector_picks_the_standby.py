"""One border's reflector is drained by a low LOCAL_PREF. The other's still prefers the main site, as packets must."""

import re
import time
from contextlib import closing

import pytest
from scripted_router import vpn_update
from scripted_site import Network
from world import eventually

pytestmark = pytest.mark.long

PREFIX, STANDBY, MAIN = "10.9.0.0/24", "100.64.0.1", "100.64.0.2"
RDS = {STANDBY: 8, MAIN: 9}


def route(pe, preference):
    return vpn_update([PREFIX], RDS[pe], [1], pe, preference=preference)


@pytest.mark.parametrize("drained", [0, 10, None], ids=["drained", "preference_10", "control"])
def test_packets_stay_with_the_main_site(world, drained):
    with closing(Network(world)) as net:
        net.add("acme")
        preferences = {MAIN: 200, STANDBY: 100}
        for pe, preference in preferences.items():
            net.reflect(pe, route(pe, preference))
        net.start()

        def pes():
            text = "".join(net.site.perch(f"trace acme 10.0.1.2 10.9.0.{host}") for host in range(1, 9))
            return set(re.findall(r"to PE (\S+)", text))

        eventually(lambda: pes() == {MAIN})
        time.sleep(2)
        for pe, preference in preferences.items():
            net.sessions[0].offer(pe, route(pe, preference if drained is None else drained))
        for seconds in 1, 14:
            time.sleep(seconds)
            assert pes() == {MAIN}, net.site.perch(f"show routes acme {PREFIX}")
