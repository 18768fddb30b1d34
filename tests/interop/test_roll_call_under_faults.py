"""A member of a large VPN is lost, and then the borders, whose roll call has spared the others their probes."""

import time
from contextlib import closing

import pytest
from scripted_site import Network, seconds_until, vpn
from world import eventually

pytestmark = pytest.mark.long

MEMBERS = 130
DEAD, LIVE = {"172.16.0.0/24", "2001:db8:dead::/48"}, {"172.17.0.0/24", "2001:db8:a11e::/48"}


def seat(site, name, gate, owner):
    for node in gate, owner:
        eventually(lambda: site.perch(f"move {name} --to {node}"))


def hosts_of(site, *names):
    return {site.customer(name)[each] for name in names for each in ("owner", "shadow")}


def from_the_core(site, name):
    circuits = site.json(f"show circuits {name}")["circuits"]
    return next(each for each in circuits if each["name"] == "core")["received_packets"]


def restart(site, hosts):
    site.kill(*hosts)
    for host in hosts:
        site.start(host)


@pytest.mark.parametrize("member, after_s, borders", [
    ("for_good", 1, "restart"), ("for_good", 55, "restart"), ("for_good", 1, "for_good"),
    ("restart", 1, "for_good"), ("restart", 55, "restart"), ("restart", 55, "for_good")])
def test_dead_routes_go_in_time_and_live_ones_stay(world, member, after_s, borders):
    with closing(Network(world, hosts=7, io_nodes=5)) as net:
        site, same = net.site, {"vpn": vpn(1), "tenant": "chain"}
        watcher, victim = net.add("watcher", **same), net.add("victim", *DEAD, **same)
        net.add("witness", *LIVE, **same)
        for number in range(MEMBERS):
            routes = [{"prefix": f"10.200.{number}.0/24"}, {"prefix": f"2001:db8:{number + 1}::/48"}]
            net.add_customer(f"member{number}", static_routes=routes, **same)
        net.start()
        for name, number in {"watcher": 0, "witness": 0, "victim": 1, "border:a": 2, "border:b": 3}.items():
            seat(site, name, f"io-{number}", f"host-{number}")
        eventually(lambda: watcher.router.prefixes() >= DEAD | LIVE and len(watcher.router.prefixes()) > 2 * MEMBERS)
        time.sleep(12)
        before = from_the_core(site, "witness")
        time.sleep(4)
        assert from_the_core(site, "witness") - before < MEMBERS, "the members still probe each other"

        lost_at, victim.router.is_away = time.monotonic(), True
        if member == "for_good":
            site.kill("io-1", "host-1", silently=True)
        else:
            restart(site, hosts_of(site, "victim"))
        victim.router.close()
        time.sleep(after_s)
        if borders == "for_good":
            site.kill("io-2", "host-2", "io-3", "host-3", silently=True)
        else:
            restart(site, hosts_of(site, "border:a", "border:b") & set(site.processes))
        seconds_until(lambda: not watcher.router.prefixes() & DEAD, 150)
        gone_s = time.monotonic() - lost_at
        time.sleep(max(0, lost_at + 125 - time.monotonic()))
        losses = {key: round(at - lost_at) for at, _, key in watcher.router.losses(lost_at) if key in DEAD | LIVE}
        print(member, after_s, borders, losses)
        assert gone_s <= 120 and not watcher.router.prefixes() & DEAD
        assert borders == "for_good" or not LIVE & set(losses)
