"""A customer loses both hosts, and a router for good. A minute later, while A still keeps those routes, all hosts
restart.

It and a bystander each have a neighbour that is always away, as some router in a large site is."""

import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import Network, vpn
from world import eventually

pytestmark = pytest.mark.long

DEAD = "10.1.0.0/16"


def seconds_that_the_reflector_keeps_the_dead_route(world, crashed_before):
    with closing(Network(world, hosts=6)) as net:
        net.borders["ams"]["peers"] = [{"address": REFLECTOR}]
        acme, other = (net.add(name, prefix, vpn=vpn(number, external=True))
                       for number, name, prefix in ((1, "acme", DEAD), (2, "other", "10.2.0.0/16")))
        for link in acme, other:
            link.config["neighbours"].append(link.neighbour | {"address": link.theirs["ipv4"] + "0"})
        net.apply()
        net.start_bird()
        eventually(lambda: DEAD in net.reflector.prefixes())

        def hosts_of(name):
            seats = eventually(lambda: (each := net.site.customer(name))["protected_as_site_allows"] and each)
            return {seats["owner"], seats["shadow"]}

        def acmes_own_hosts():
            for name in "border:a", "border:b", "other":
                while hosts_of(name) == hosts_of("acme"):
                    net.site.move(name)
            return hosts_of("acme")

        def restart(hosts):
            net.site.kill(*hosts)
            for host in hosts:
                net.site.start(host)

        if crashed_before:
            restart(acmes_own_hosts())
            time.sleep(80)
        hosts = acmes_own_hosts()
        assert DEAD in net.reflector.prefixes()
        acme.router.is_away, died_at = True, time.monotonic()
        restart(hosts)
        time.sleep(60)
        restart(net.site.names("host"))
        eventually(lambda: DEAD not in net.reflector.prefixes(), within_s=130)
        print(f"the route went after {time.monotonic() - died_at:.0f} s")
        return time.monotonic() - died_at


def test_it_goes_within_120_s_though_the_customer_had_crashed_80_s_before(world):
    assert seconds_that_the_reflector_keeps_the_dead_route(world, crashed_before=True) <= 120


def test_control_it_goes_within_120_s_after_a_first_crash(world):
    assert seconds_that_the_reflector_keeps_the_dead_route(world, crashed_before=False) <= 120
