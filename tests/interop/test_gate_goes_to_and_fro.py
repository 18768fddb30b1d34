"""Two busy customers share a gate, in a site of three racks. The leader must part them, and then leave them be."""

import threading
import time
from collections import defaultdict
from contextlib import closing, contextmanager

import pytest
from scripted_core import Core
from scripted_switch import udp

pytestmark = pytest.mark.long


@contextmanager
def steady_traffic(links, pps):
    stop = threading.Event()

    def send():
        packet, due = udp("10.9.0.1", "10.9.0.2", 9, 9, b"x"), time.monotonic()
        while not stop.is_set():
            for link in links:
                for _ in range(pps // 50):
                    link.port.send_plain(link.sandbox, packet)
            due += 0.02
            time.sleep(max(0, due - time.monotonic()))

    thread = threading.Thread(target=send)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


@pytest.mark.known_bug("QL4", r"after 30 s of steady load, \d+ more moves")
@pytest.mark.parametrize("racks", [3, None], ids=["three_racks", "control_a_rack_for_each_node"])
def test_a_site_under_steady_load_stops_moving_gates(world, racks):
    with closing(Core(world, hosts=3, io_nodes=3, racks=racks, node_settings="capacity_pps: 3000")) as net:
        links = {f"c{number}": net.add(f"c{number}", "10.9.0.0/24") for number in range(12)}
        net.apply()
        net.wait_until_healthy()
        time.sleep(15)
        by_gate = defaultdict(list)
        for row in net.site.json("get customers")["customers"]:
            by_gate[row["gate"]].append(row["name"])
        print("seen:", dict(by_gate))
        busy = min((names for names in by_gate.values() if len(names) >= 2), key=len)[:2]
        log = net.site.processes["controller-0"].log

        def moves():
            return [line.split("event=moved ")[1] for line in log.read_text().splitlines() if "event=moved " in line]

        with steady_traffic([links[name] for name in busy], 1300):
            time.sleep(30)
            before = len(moves())
            time.sleep(30)
            late = moves()[before:]
        print(f"seen: {before} moves at first, and then", *late[:6], sep="\n  ")
        assert len(late) <= 2, f"after 30 s of steady load, {len(late)} more moves in 30 s"
