"""A gate's own thread gets no CPU for 5 s. Its kernel answers BFD, but neither a KEEPALIVE nor a Poll."""

import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager

import pytest
from backbone import Link
from borders import GATEWAYS, BehindBorders
from test_starved_gate import pytestmark, spare_core  # noqa: F401
from world import World, eventually

HOGS = """
import os, sys, time
os.sched_setaffinity(0, [int(sys.argv[1])])
until = time.monotonic() + float(sys.argv[2])
for _ in range(4):
    os.fork()
while time.monotonic() < until:
    pass
"""


@contextmanager
def starved_gate(net: BehindBorders, core: int, seconds: float) -> Iterator[None]:
    thread = net.site.processes[net.site.customer("acme")["gate"]].pid()
    os.sched_setaffinity(thread, [core])
    os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
    with subprocess.Popen([sys.executable, "-c", HOGS, str(core), str(seconds)]):
        yield
    os.sched_setscheduler(thread, os.SCHED_OTHER, os.sched_param(0))
    time.sleep(2)


def start(net: BehindBorders, hold_s: int) -> Link:
    link = net.add_customer("acme").add_router(65001, hold_s=hold_s, bfd={}, session={"bfd": True})
    net.start()
    net.wait_until_well()
    eventually(link.router.bfd_is_up)
    time.sleep(6)
    return link


@pytest.mark.parametrize("hold_s", [3, 9], ids=["hold_3", "control"])
def test_a_session_with_bfd_goes_on(spare_core: int, world: World, hold_s: int) -> None:  # noqa: F811
    with closing(BehindBorders(world, addresses=GATEWAYS, io_apart=True)) as net:
        link = start(net, hold_s)
        before = link.router.connections()
        with starved_gate(net, spare_core, 5):
            pass
        assert link.router.connections() == before, "the session was reset"


@pytest.mark.parametrize("interval_ms", [310, 300], ids=["new_timers", "control"])
def test_its_router_may_change_its_timers(spare_core: int, world: World, interval_ms: int) -> None:  # noqa: F811
    with closing(BehindBorders(world, addresses=GATEWAYS, io_apart=True)) as net:
        link = start(net, hold_s=9)
        before = link.router.connections()
        with starved_gate(net, spare_core, 5):
            time.sleep(1)
            link.session.bfd_ms = interval_ms
            link.router.reconfigure()
        assert link.router.connections() == before, "the session was reset"
