"""Who loses a router's BFD packets while it feeds a table through a shaper: the shaper, or a move?

This is no test, and runs only when it is named.
Captures BFD on both sides of the shaper, and prints a line for each run. See journal/a-shaper-that-dropped-bfd.md.
    pytest -s tests/interop/shaped_bfd_experiment.py
"""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import NamedTuple

import pytest
from backbone import Backbone
from internet import Table
from routers import Bird, Frr
from speaker import Speaker
from test_full_table import FedBird, move_every_second
from world import World, eventually

BFD_IN_VXLAN = "udp dst port 4789 and udp[28:2] = 0x800 and udp[39] = 17 and udp[52:2] = 3784"
DROP_BFD_FOR_A_MOMENT = """sleep 0.45
    nft 'table ip bfd { chain out { type filter hook output priority 0; udp dport 4789 @th,416,16 3784 drop; }; }'
    sleep 0.65
    nft delete table ip bfd"""


class Packet(NamedTuple):
    at: float
    source: str
    ip_id: str
    diagnostic: int


def capture(namespace, device, wanted):
    """Returns a function that gives the BFD packets so far."""
    fields = "-T fields -E occurrence=l -e frame.time_epoch -e ip.src -e ip.id -e bfd.diag"
    namespace.start("bfd", f"tshark -l -n -i {device} -f '{wanted}' {fields}")
    log = namespace.folder / "bfd.log"
    eventually(lambda: "Capture started" in log.read_text())

    def packets():
        rows = [line.split("\t") for line in log.read_text().splitlines() if line.count("\t") == 3]
        return [Packet(float(at), source, ip_id, int(diagnostic, 0)) for at, source, ip_id, diagnostic in rows]

    return packets


def longest_gap_ms(packets):
    return round(1000 * max(later.at - earlier.at for earlier, later in zip(packets, packets[1:])))


@pytest.mark.parametrize("moving", [True, False], ids=["moving", "still"])
@pytest.mark.parametrize("shaper, congestion", [("all", "bbr"), ("all", "reno"), ("spare_bfd", "bbr")])
@pytest.mark.parametrize("forced", [False, True], ids=["chance", "forced"])
def test_feed(tmp_path, shaper, congestion, moving, forced):
    table = Table(45_000, 5_000)
    with closing(World(tmp_path)) as world, closing(Backbone(world, Bird)) as backbone:
        bird = backbone.add_customer("near").add_router(65001, daemon=FedBird, session={"bfd": True},
                                                        bfd={"multiplier": 10})
        backbone.add_customer("far").add_router(65002, daemon=Frr)
        machine = bird.router.machine
        machine.run(f"echo {congestion} >/proc/sys/net/ipv4/tcp_congestion_control")
        at_router = capture(machine, f"vx{bird.vni}", "udp dst port 3784")
        at_site = capture(world, "underlay", BFD_IN_VXLAN)
        backbone.start()
        shape = machine.shape if shaper == "all" else machine.shape_all_but_bfd
        shape("tbf rate 2mbit burst 20k latency 200ms")
        feeder, updates = Speaker(machine), table.updates([], bird.theirs, internal=True)
        assert feeder.open(feeder.dial("127.0.0.2", 1179), 65001)
        done = threading.Event()
        with ThreadPoolExecutor() as pool:
            for name in ("near", "far") if moving else ():
                pool.submit(move_every_second, backbone.site, name, done)
            began = time.time()
            if forced:
                pool.submit(machine.run, DROP_BFD_FOR_A_MOMENT)
            feeder.send(updates)
            time.sleep(5)
            done.set()

        sent, arrived = ([packet for packet in packets() if packet.source == bird.theirs["ipv4"] and packet.at > began]
                         for packets in (at_router, at_site))
        lost = [round(packet.at - began, 2) for packet in sent
                if packet.at < arrived[-1].at - 0.4 and packet.ip_id not in {one.ip_id for one in arrived}]
        down = [(round(packet.at - began, 2), packet.source) for packet in at_site() if packet.diagnostic != 0]
        drops = json.loads(machine.run("tc -s -j qdisc show dev uplink"))[0]["drops"]
        print(f"\nRESULT {shaper} {congestion} moving={moving} shaper_drops={drops} bfd_lost_at={lost} "
              f"gap_sent_ms={longest_gap_ms(sent)} gap_arrived_ms={longest_gap_ms(arrived)} first_down={down[:1]} "
              f"unknown_session={'unknown session' in (machine.folder / 'bird.log').read_text()} "
              f"paths_down={sum('path_down' in log.read_text() for log in tmp_path.glob('io-*.log'))}")
