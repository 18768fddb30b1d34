"""Debian's Prometheus bills a circuit by the recipe of docs/counters.md, while every node is patched."""

import json
import re
import threading
import time
from contextlib import closing, contextmanager
from pathlib import Path

import pytest
import yaml
from backbone import Backbone
from hosts import Host
from routers import Bird
from test_patching import Machines, all_well, patch
from world import eventually

GUIDE = (Path(__file__).parents[2] / "docs/counters.md").read_text()
FRAME_BYTES, DISCARD_PORT = 1042, 9


def start_prometheus(site):
    """Returns a function that gives the one value of an expression."""
    commands, job = re.findall(r"```\w+\n(.*?)```", GUIDE, re.S)
    site.world.run(f"export PERCH_CONFIG=site/admin.yaml\n{commands}cp site/controller-0/ca.pem .")
    jobs = yaml.safe_load(job.replace("192.0.2.1", site.addresses["controller-0"]).replace("60s", "1s"))
    (site.world.folder / "prometheus.yaml").write_text(yaml.dump({"scrape_configs": jobs}))
    site.world.start("prometheus", "prometheus --config.file=prometheus.yaml --storage.tsdb.path=/run/prometheus")

    def value_of(expression):
        found = json.loads(site.world.run(f"promtool query instant -o json http://127.0.0.1:9090 '{expression}'"))
        assert len(found) == 1, found
        return float(found[0]["value"][1])

    return value_of


@contextmanager
def traffic(source, target):
    """Yields a list whose length is the number of frames that have been sent."""
    sent, stop = [], threading.Event()
    with source.udp("ipv4") as sender:
        def send():
            while not stop.wait(0.01):
                sent.extend(sender.sendto(bytes(1000), (target.address["ipv4"], DISCARD_PORT)) for _ in range(40))

        thread = threading.Thread(target=send)
        thread.start()
        try:
            yield sent
        finally:
            stop.set()
            thread.join()


def test_a_circuit_is_billed_exactly_through_a_whole_patch(world):
    with closing(Backbone(world, Bird, hold_s=90, controllers=3)) as backbone:
        acme, site = backbone.add_customer("acme"), backbone.site
        west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
        value_of = start_prometheus(site)
        started = time.monotonic()
        backbone.start()
        eventually(lambda: west.reaches(east.address["ipv4"]) and all_well(site))

        def delivered():
            """In bytes, by the kernel at the circuit's other end. Its device also counts probes, which are free."""
            return int(east.run("nstat -asz UdpNoPorts").split()[-2]) * FRAME_BYTES

        series = 'perch_circuit_sent_bytes_total{customer="acme",circuit="acme-2"}'
        eventually(lambda: value_of(series))
        with traffic(west, east) as sent, closing(Machines(site)) as machines:
            status, output = patch(site)
            assert status == 0 and sorted(machines.names()) == sorted(site.addresses), output
            # ARP and neighbour discovery are billed too, at some 100 bytes a second.
            eventually(lambda: delivered() > 3e5 * (time.monotonic() - started))

        def is_billed():
            assert value_of(series) == pytest.approx(delivered(), rel=0.001)

        eventually(is_billed)
        # The margin would hide the probes, which far outnumber ARP and neighbour discovery.
        frames = json.loads(east.run(f"ip -s -j link show {east.device}"))[0]["stats64"]["rx"]["packets"]
        datagrams = delivered() // FRAME_BYTES
        assert value_of(series.replace("bytes", "packets")) - datagrams < (frames - datagrams) / 2
        print(f"sent {len(sent)} frames; delivered {delivered()} bytes, billed {value_of(series)}")
        assert value_of(f"resets({series}[1h])") == 0
        assert "placed" in site.perch("events --customer acme")
