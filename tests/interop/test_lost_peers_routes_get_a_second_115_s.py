"""The only reflector dies, and with it another vendor's PE. 85 s later the borders restart, one after the other."""

import signal
import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import Network, vpn
from scripted_router import vpn_update
from recoveries import own_hosts, restart, sleep_until
from world import eventually

pytestmark = pytest.mark.long

PE, DEAD = "100.64.0.5", "10.9.0.0/16"


def seconds_that_the_router_keeps_the_route(world, borders_restart):
    with closing(Network(world, hosts=4)) as net:
        net.borders["ams"]["peers"] = [{"address": REFLECTOR}]
        acme = net.add("acme", "10.1.0.0/16", vpn=vpn(1, external=True))
        net.apply()
        net.start_bird(PE)
        pe = net.add_pe(PE, dial=REFLECTOR)
        pe.offer(DEAD, vpn_update([DEAD], 9, [1], PE))
        eventually(lambda: DEAD in acme.router.prefixes())
        died_at = time.monotonic()
        net.reflector.signal(signal.SIGKILL)
        pe.close()
        sleep_until(died_at + 85)
        assert DEAD in acme.router.prefixes()
        for border in ("border:a", "border:b") if borders_restart else ():
            restart(net.site, own_hosts(net.site, border))
            time.sleep(3)
        eventually(lambda: DEAD not in acme.router.prefixes(), within_s=130)
        print(f"seen: the route went after {time.monotonic() - died_at:.0f} s")
        return time.monotonic() - died_at


def test_its_routes_go_within_120_s_though_the_borders_restart(world):
    assert seconds_that_the_router_keeps_the_route(world, borders_restart=True) <= 120


def test_control_they_do_if_the_borders_go_on(world):
    assert seconds_that_the_router_keeps_the_route(world, borders_restart=False) <= 120
