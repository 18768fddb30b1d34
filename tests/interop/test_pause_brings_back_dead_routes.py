"""A customer's owner and gate are paused for 80 s. As that begins, one of its routers, whose restart time is 60 s,
loses power. The borders withdraw the customer's routes at 70 s. The dead router's must not come back."""

import signal
import time
from contextlib import closing, contextmanager

import pytest
from border_network import Network, vpn
from recoveries import cut_off, rows, sleep_until, wait_until_protected
from scripted_router import plain_update
from world import eventually

pytestmark = pytest.mark.long

LIVE, DEAD = "10.1.0.0/16", "10.4.0.0/16"


@contextmanager
def paused(site, nodes):
    for node in nodes:
        site.processes[node].signal(signal.SIGSTOP)
    yield
    for node in nodes:
        site.processes[node].signal(signal.SIGCONT)


def last_seen_s(world, outage, watch_s=155):
    with closing(Network(world, hosts=4, io_nodes=3)) as net:
        site = net.site
        head = net.add("head", LIVE, tenant="bank", vpn=vpn(1))
        doomed = head.customer.add_router(65100)
        doomed.router.offer(DEAD, plain_update([DEAD], [65100], doomed.theirs))
        net.routers.append(doomed.router.start(65100, restart_s=60))
        branch = net.add("branch", "10.2.0.0/16", tenant="bank", vpn=vpn(1)).router
        net.apply()
        net.wait_until_healthy()
        owner, gate = (site.customer("head")[seat] for seat in ("owner", "gate"))
        for name, row in rows(site).items():
            if name != "head" and row["gate"] == gate:
                site.move(name, "gate")
        wait_until_protected(site)
        eventually(lambda: branch.prefixes() == {LIVE, DEAD})

        start = time.monotonic()
        with outage(site, [owner, gate]):
            time.sleep(1)
            world.run(f"ip link set {doomed.router.machine.name} nomaster")
            sleep_until(start + 80)
            assert DEAD not in branch.prefixes()
        sleep_until(start + watch_s)
        events = [(round(at - start, 1), what, prefix)
                  for at, what, prefix in branch.events("announce", "withdraw", "sweep", since=start)]
        print("seen:", events)
        assert LIVE in branch.prefixes()
        return watch_s if DEAD in branch.prefixes() else max(at for at, _, prefix in events if prefix == DEAD)


def test_a_dead_routers_routes_stay_away_after_a_pause(world):
    assert last_seen_s(world, paused) < 80


def test_control_they_stay_away_after_a_partition_as_long(world):
    assert last_seen_s(world, cut_off) < 80
