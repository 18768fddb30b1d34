"""A host of the last release becomes a border's shadow while a table keeps coming, and then takes over."""

import os
import threading
import time
from contextlib import closing, suppress

import pytest
from borders import BehindBorders
from earlier_builds import RELEASE_0_2_1, programs_of
from large_tables import TableReflector, vpn_announcement, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long


def announcement(first):
    return vpn_announcement(1000, 1000, [number * 40_503 % (1 << 21) for number in range(first, first + 100)])


def test_it_follows_and_loses_no_route(world):
    earlier = os.environ.get("PERCH_UPGRADE_FROM") or f"{programs_of(RELEASE_0_2_1)}/perchd"
    with closing(BehindBorders(world, reflector=TableReflector, hosts=5, addresses=["100.64.0.1"])) as net:
        site, reflector = net.site, net.reflectors[0]
        net.add_customer("shop", vpn={})
        reflector.listen()
        net.apply()
        wait_until_protected(site)
        eventually(lambda: len(reflector.streams) == 2)
        seats = {site.customer(border)[seat] for border in ("border:a", "border:b") for seat in ("owner", "shadow")}
        spare, = set(site.names("host")) - seats
        site.perch(f"drain {spare}")
        site.kill(spare)
        site.perchd = earlier
        site.start(spare)
        eventually(lambda: all(node["state"] != "down" for node in site.json("nodes")["nodes"]))
        site.perch(f"undrain {spare}")

        stop, sent = threading.Event(), [0]

        def feed():
            while not stop.wait(0.01):
                for border in list(reflector.streams):
                    with suppress(OSError):
                        reflector.send(border, announcement(sent[0]))
                sent[0] += 100

        feeder = threading.Thread(target=feed, daemon=True)
        feeder.start()
        time.sleep(5)
        site.perch(f"move border:a --to {spare}")
        eventually(lambda: site.customer("border:a")["owner"] == spare)
        time.sleep(2)
        stop.set()
        feeder.join()
        eventually(lambda: all(each["routes"] == sent[0] for each in site.json("get customers")["borders"]))
        logs = "".join(each.log.read_text() for each in site.processes.values())
        assert "copy_failed" not in logs and "replay_failed" not in logs
        assert reflector.endings == []
