"""Once the status no longer names a deletion as lacking effect, the customer's packets are not forwarded."""

import time
from contextlib import closing

import pytest
from recording_switch import Switch, settled_seats, spread_backbone, two_offices
from routers import Bird
from world import eventually

pytestmark = pytest.mark.alone


def cut(site, table, role):
    """Parts the I/O nodes from all nodes of that role."""
    others = ", ".join(site.addresses[name] for name in site.names(role))
    for name in site.names("io"):
        site.machines[name].run("nft -f -", stdin=f"""table ip {table} {{
            chain in {{ type filter hook input priority 0; ip saddr {{ {others} }} drop; }}
            chain out {{ type filter hook output priority 0; ip daddr {{ {others} }} drop; }}; }}""")


def play(world, gate_misses_the_farewell):
    network = spread_backbone(world, Bird)
    site = network.site
    with closing(Switch(world, site.io_addresses)) as switch:
        two_offices(network, switch)
        flow = switch.flow(3000, "10.1.1.2", "10.2.0.2")
        network.start()
        settled_seats(site)
        eventually(flow.flows)

        cut(site, "controllers", "controller")
        if gate_misses_the_farewell:
            cut(site, "hosts", "host")
        site.perch("delete customer acme")
        time.sleep(13)  # the hosts let go after 10 s at most
        for name in site.names("io") * gate_misses_the_farewell:
            site.machines[name].run("nft delete table ip hosts")
        time.sleep(20)

        status = site.perch("status", check=False)
        since = time.monotonic()
        time.sleep(5)
        forwarded = len(flow.delivered(since, time.monotonic()))
        assert "acme" in status or forwarded == 0, f"{forwarded} packets of the deleted customer " \
            f"were forwarded in 5 s:\n{status}"


def test_a_deleted_customer_stays_dark_when_its_gate_hears_the_hosts_again(world):
    play(world, gate_misses_the_farewell=True)


def test_control_the_gate_hears_the_hosts_throughout(world):
    play(world, gate_misses_the_farewell=False)
