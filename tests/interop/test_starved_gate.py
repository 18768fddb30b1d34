"""A gate's own thread is kept from its core, while its other threads and its kernel run."""

import os
import subprocess
import sys
from contextlib import closing

import pytest
from backbone import Backbone
from borders import BehindBorders
from hosts import Host, Ping
from routers import Bird
from test_bfd_at_the_gate import add_routers, watch
from world import REAL_ROOT, eventually

CORES = sorted(os.sched_getaffinity(0))
pytestmark = [pytest.mark.long, pytest.mark.skipif(not REAL_ROOT or len(CORES) < 4, reason="needs root and 4 cores")]

HOG = """
import os, sys, time
os.sched_setaffinity(0, [int(sys.argv[1])])
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
until = time.monotonic() + 0.3
while time.monotonic() < until:
    pass
"""


@pytest.fixture
def spare_core():
    os.sched_setaffinity(0, CORES[:-1])
    yield CORES[-1]
    os.sched_setaffinity(0, CORES)


def test_the_kernel_forwards_on(spare_core, world):
    with closing(BehindBorders(world, io_apart=True)) as backbone:
        acme = backbone.add_customer("acme")
        west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
        backbone.start()
        backbone.wait_until_well()
        eventually(lambda: west.reaches(east.address["ipv4"]))
        gate = backbone.site.customer("acme")["gate"]
        os.sched_setaffinity(backbone.site.processes[gate].pid(), [spare_core])
        ping = Ping(west.machine, east.address["ipv4"])
        subprocess.run([sys.executable, "-c", HOG, str(spare_core)], check=True)
        ping.stop()
        assert max(ping.round_trips_ms()) < 100
        assert backbone.site.customer("acme")["gate"] == gate
        backbone.assert_no_reset()


def test_the_kernel_keeps_bfd_up(spare_core, world):
    with closing(Backbone(world, Bird, io_apart=True)) as backbone:
        site, taps = backbone.site, watch(backbone, add_routers(backbone))
        before = site.customer("acme")
        os.sched_setaffinity(site.processes[before["gate"]].pid(), [spare_core])
        subprocess.run([sys.executable, "-c", HOG.replace("0.3", "0.7"), str(spare_core)], check=True)
        for number, tap in enumerate(taps):
            tap.expect_only_up(f"router {number}")
        assert site.customer("acme")["epoch"] == before["epoch"]
        backbone.assert_no_reset()
