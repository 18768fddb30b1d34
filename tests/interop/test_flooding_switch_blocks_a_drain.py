"""A drain ends also behind a switch that floods unicast."""

import json
import threading
import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from scripted_switch import Switch, add_station, udp
from world import eventually

pytestmark = pytest.mark.long


class NeverLearns(dict):
    def __setitem__(self, *_):
        pass


@pytest.mark.parametrize("floods, moves", [(True, 2), (True, 1), (False, 2)],
                         ids=["moves_on_at_once", "control_moves_once", "control_learns"])
def test_the_first_gate_can_be_drained(world, floods, moves):
    with closing(Backbone(world, Bird, io_nodes=3)) as backbone:
        site = backbone.site
        switch = Switch(world, site, "leaf")
        if floods:
            switch._learned = NeverLearns()
        customers = [backbone.add_customer(f"c{n}") for n in range(3)]
        pairs = [[add_station(switch, customer, 2 * n + end) for end in (1, 2)] for n, customer in enumerate(customers)]
        backbone.start()
        stop = threading.Event()

        def send():
            for n in range(6000):
                for a, b in pairs:
                    a.send(a.gateway, udp(a.ipv4, b.ipv4, 9, 9, n.to_bytes(4)))
                if stop.wait(0.02):
                    break

        threading.Thread(target=send, daemon=True).start()
        time.sleep(2)
        eventually(lambda: all(each["protected"] for each in site.json("get customers")["customers"]))
        first = site.customer("c0")["gate"]
        for target in [name for name in site.names("io") if name != first][:moves]:
            site.perch(f"move c0 --to {target}")
        print(site.perch(f"drain {first} --timeout 25s 2>&1", check=False)[-400:])
        outcome = next(node["drain"] for node in site.json("nodes")["nodes"] if node["name"] == first)
        stop.set()
        assert outcome["state"] == "done", json.dumps(outcome)
