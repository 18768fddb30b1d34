"""A gate that is stopped in a recovery hands over as planned, so the last routes must go on forwarding: its standby has
them."""

import os
import signal
import time
from contextlib import ExitStack, closing

import pytest
from backbone import Backbone
from hosts import Host
from whole_site import Stream, wait_until_protected
from routers import Bird, Route
from world import eventually

pytestmark = pytest.mark.long

OFFICE, SERVER = "172.24.0.0/16", "172.24.0.1"
CUSTOMERS = 18  # where each goes is the planner's choice, so the stopped node has several
A_FAILOVER = 40  # packets in 200 ms


def most_packets_lost(world, stop_with):
    with closing(Backbone(world, Bird, hold_s=90, hosts=3, io_nodes=3)) as backbone, ExitStack() as running:
        site, paths = backbone.site, {}
        for number in range(CUSTOMERS):
            customer = backbone.add_customer(f"c{number}", vpn={})
            paths[customer.name] = Host(backbone, customer, 1), customer.add_router(65001, [Route(OFFICE)]).router
            paths[customer.name][1].run(f"ip address add {SERVER}/32 dev lo")
        backbone.start()
        for name, (sender, _) in paths.items():
            eventually(lambda: sender.reaches(SERVER))
            wait_until_protected(site, name)

        for _, router in paths.values():
            router.signal(signal.SIGSTOP)  # it forwards, and is slow to send its table again
        site.kill(*site.names("host"))
        for host in site.names("host"):
            site.start(host)
        for name in paths:
            eventually(lambda: site.customer(name)["state"] == "recovering")
            wait_until_protected(site, name)
        time.sleep(2)
        before = {name: site.customer(name) for name in paths}
        assert all(sender.reaches(SERVER) for sender, _ in paths.values())

        gate = before["c0"]["gate"]
        streams = {name: running.enter_context(Stream(sender.machine, router.machine, SERVER))
                   for name, (sender, router) in paths.items() if before[name]["gate"] == gate}
        process = site.processes.pop(gate)
        os.kill(process.pid(), stop_with)
        process.wait()
        time.sleep(10)
        running.close()
        print("seen:", [
            f"{name}: standby {before[name]['standby']}, new gate {site.customer(name)['gate']}, "
            f"lost {each.lost} of {each.sent}"
            for name, each in streams.items()])
        return max(each.lost for each in streams.values())


def test_a_gate_that_is_stopped_loses_no_more_than_one_that_crashes(world):
    assert most_packets_lost(world, signal.SIGTERM) <= A_FAILOVER


def test_control_the_gate_crashes(world):
    assert most_packets_lost(world, signal.SIGKILL) <= A_FAILOVER
