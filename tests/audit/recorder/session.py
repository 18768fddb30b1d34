"""One audit: sets the stage, keeps drains, config changes and churn going, plays faults, and takes stock at the end."""

import collections
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import threading
import time
import traceback
from pathlib import Path

from .. import plan
from . import clients, documents, stalls, traffic
from .api import Api
from .faults import Faults
from .machines import Diary, prepare_underlay
from .routers import World
from .site import Site

RECOVERY_PATIENCE_S = 120
BLACKOUT_S = 130  # long enough to see whether routes outlive the 120 s
MINUTES_FOR_A_BLACKOUT = 10
FAULTS_LAST_S = [0.1, 0.3, 0.5, 0.8, 1, 2, 4, 6, 12, 20]
# TCP over IPv4, inside VXLAN.
BGP_FILTER = "udp dst port 4789 and udp[28:2] = 0x0800 and udp[39] = 6"


def wait_for(condition, patience_s):
    deadline = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


class Session:
    def __init__(self, programs, folder, seed):
        prepare_underlay()
        self._folder, self._seed = folder, seed
        self._scratch = Path("/run/audit")
        self._scratch.mkdir()
        (folder / "logs").mkdir()
        self._diary = Diary(folder / "diary.jsonl")
        self._site = Site(programs, folder, self._scratch, self._diary)
        self._api = Api(self._site)
        self._world = World(folder / "logs", self._scratch)
        self._stop_load, self._stop_watching = threading.Event(), multiprocessing.Event()
        self._threads = collections.defaultdict(list)
        self._churned = {each: collections.deque() for each in plan.CUSTOMERS}

    def _random(self, purpose):
        return random.Random(f"{self._seed} {purpose}")

    def _client(self, name):
        return clients.Client(self._api, self._diary, self._random(name), self._scratch)

    def _repeat(self, stop, pause_s, action, *arguments):
        def loop():
            try:
                while not stop.wait(pause_s):
                    action(*arguments)
            except Exception:
                traceback.print_exc()
                os._exit(2)

        thread = threading.Thread(target=loop, daemon=True)
        thread.start()
        self._threads[stop].append(thread)

    def _finish(self, stop):
        stop.set()
        for thread in self._threads[stop]:
            thread.join()

    def record(self, minutes, only):
        capture = self._world.switch.start("dumpcap", "-q", "-P", "-B", "128", "-i", "eth0", "-f", BGP_FILTER, "-w",
                                           self._folder / "bgp.pcap")
        self._set_up()
        helpers = [multiprocessing.Process(target=stalls.watch, daemon=True,
                                           args=(self._folder / "stalls.jsonl", self._scratch, self._stop_watching)),
                   multiprocessing.Process(target=traffic.play, daemon=True,
                                           args=(self._folder / "packets.bin", self._identities, self._stop_watching))]
        for helper in helpers:
            helper.start()
        self._diary.write("begin", identities=self._identities)
        self._start_load()
        self._play_faults(minutes, only)
        self._finish(self._stop_load)
        self._take_stock()
        self._finish(self._stop_watching)
        for helper in helpers:
            helper.join()
        capture.terminate()
        capture.wait()

    def _set_up(self):
        file = self._scratch / "first.json"
        keys = [each.name for each in plan.CUSTOMERS] + clients.PAPER
        file.write_text(json.dumps({"site": documents.SITE} | clients.document(keys, 0)))
        start = time.time()
        if not wait_for(lambda: not self._api.perch("apply", "-f", file).returncode, 60):
            raise RuntimeError(self._api.perch("apply", "-f", file).stderr)
        self._diary.write("write", keys=keys, value=0, outcome="ok", start=start)
        wait_for((self._folder / "bgp.pcap").exists, 30)
        self._identities = {each["name"]: each["identity"]
                            for each in json.loads(self._api.perch("get", "config", "--json").stdout)["customers"]}
        self._world.add_reflectors({kind: self._api.perch("reflector-config", kind, "--reflector", address).stdout
                                    for kind, address in plan.REFLECTORS.items()})
        for customer in plan.CUSTOMERS:
            self._world.add_customer(customer)
        if not wait_for(lambda: self._is_well() and self._has_all_routes(), RECOVERY_PATIENCE_S):
            raise RuntimeError(f"the site never came up: {self._api.get('status')}")
        for name in plan.CONTROLLERS:
            self._site.nodes[name].back_up_disk()

    def _tables(self):
        return self._world.tables({name: identity["rd"] for name, identity in self._identities.items()})

    def _has_all_routes(self):
        tables = self._tables()
        return all(each.steady_routes("bird") | each.steady_routes("far") <= set(tables[each.name]["frr"]) and
                   each.steady_routes("frr") <= set(tables[each.name]["bird"]) for each in plan.CUSTOMERS)

    def _is_well(self):
        customers = (self._api.get("customers") or {}).get("customers")
        nodes = (self._api.get("nodes") or {}).get("nodes", [])
        return (customers and all(each["state"] == "serving" and each["protected"] and
                                  each["established"] == each["sessions"] for each in customers) and
                sum(node.get("voting", 0) for node in nodes) == len(plan.CONTROLLERS))

    def _start_load(self):
        load, watching = self._stop_load, self._stop_watching
        self._repeat(watching, 0.05, self._note_placement)
        for kind in plan.REFLECTORS:
            self._repeat(watching, 1, self._note_reflector, kind)
        self._repeat(watching, 0.2, lambda: [node.restart_if_dead() for node in self._site.nodes.values()])
        self._repeat(load, 0.1, self._churn, itertools.count())
        self._repeat(load, 0.3, self._patch, self._random("drains"))
        for key in [each.name for each in plan.CUSTOMERS] + [clients.BY_COMMAND]:
            self._repeat(load, 0.3, self._client(key).check_then_write, [key])
        for number in range(4):
            self._repeat(load, 0.08, self._client(number).do_anything)

    def _note_placement(self):
        start = time.time()
        if answer := self._api.get("customers"):
            facts = ("gate", "owner", "shadow", "holders", "epoch", "move", "state", "protected", "routes")
            self._diary.write("placement", start=start, customers={
                each["name"]: {fact: each.get(fact) for fact in facts} for each in answer["customers"]
                if each["name"] not in clients.PAPER})

    def _note_reflector(self, kind):
        start = time.time()
        self._diary.write("reflector", name=kind, routes=self._world.glance_at_reflector(kind), start=start)

    def _churn(self, numbers):
        number = next(numbers) % 65536
        for customer, routes in self._churned.items():
            routes.append(customer.churned_route(number))
            print(f"address add {routes[-1]} dev lo", file=self._world.churners[customer])
            if len(routes) > 20:
                print(f"address delete {routes[0]} dev lo", file=self._world.churners[customer])
                self._diary.write("withdrawn", prefix=routes.popleft())

    def _patch(self, chance):
        """Drains a node, and takes exit 0 at its word."""
        node = self._site.nodes[chance.choice(plan.HOSTS + plan.IO_NODES)]
        start = time.time()
        done = self._api.perch("drain", node.name, "--timeout", "30s")
        self._diary.write("drain", node=node.name, start=start, status=done.returncode, said=done.stderr[-300:])
        if not done.returncode:
            node.switch_off()
            time.sleep(chance.uniform(0.2, 1.5))
            node.switch_on()
        wait_for(lambda: not self._api.perch("undrain", node.name).returncode, RECOVERY_PATIENCE_S)

    def _play_faults(self, minutes, only):
        chance = self._random("episodes")
        faults = Faults(self._site, self._world.switch, self._api, self._random("faults"))
        end = time.monotonic() + 60 * minutes
        blackout_at = end - 30 * minutes if minutes >= MINUTES_FOR_A_BLACKOUT else end + 60
        while time.monotonic() < end:
            time.sleep(chance.uniform(2, 5))
            chosen = faults.draw(chance.choice([1, 1, 2]))
            if only:
                chosen = [getattr(faults, name) for name in only]
            elif time.monotonic() > blackout_at:
                blackout_at, chosen = end + 60, [faults.kill_all_hosts]
            for_s = BLACKOUT_S if faults.kill_all_hosts in chosen else chance.choice(FAULTS_LAST_S)
            if not self._play_episode(faults, chosen, for_s, chance.choice([0, 0.05, 0.3, 1])):
                return

    def _play_episode(self, faults, chosen, for_s, apart_s):
        played = []
        with contextlib.ExitStack() as stack:
            for fault in chosen:
                played.append(faults.strike(fault, stack))
                time.sleep(apart_s)
            time.sleep(for_s)
        healed = time.time()
        time.sleep(1)  # the leader's view is a little behind
        recovered = wait_for(self._is_well, RECOVERY_PATIENCE_S)
        self._diary.write("episode", start=played[0]["start"], healed=healed, recovered=recovered, faults=played,
                          state=None if recovered else [self._api.get("status"), self._api.get("customers")])
        return recovered

    def _take_stock(self):
        time.sleep(3)
        for _ in range(10):  # a request that was given up on may still take effect, and then we look again
            before = self._api.perch("get", "config").stdout
            time.sleep(2)
            tables = self._tables()
            if before == self._api.perch("get", "config").stdout:
                break
        wait_for(self._client("last").read_all, 30)
        self._diary.write("end", tables=tables, moves=self._api.get("moves"),
                          churned={each.name: list(routes) for each, routes in self._churned.items()})
