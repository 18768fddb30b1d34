"""An edge's part: keeps its customers' packets, routes and config changing, and takes stock at the end."""

import collections
import functools
import itertools
import time

from .. import plan
from . import crowd, route_probes, stalls, traffic
from .chores import Chores, insist, sleep_until, wait_for
from .clients import Client
from .episodes import Episodes
from .guest import Guest
from .world import World

CHURNED_AT_ONCE = 10


class Edge:
    def __init__(self, part):
        self._part, self._customers = part, part.layout.customers_at(part.name)
        self._names = [each.name for each in self._customers]
        self._churned = {each: collections.deque() for each in self._customers}
        config = insist(self._first_config, 300, "the operator to store the customers")
        is_first = part.name == part.layout.edges[0]
        mine = [*self._names, *plan.PAPER, plan.GUEST.name, plan.STORMY.name] if is_first else self._names
        self._identities = {each["name"]: each["identity"] for each in config["customers"] if each["name"] in mine}
        self._world = World(part, config["site"], self._identities)
        self._world.add_backbone(self._customers)
        for customer in self._customers:
            self._world.add_customer(customer)
        self._crowd = self._world.add_crowd() if is_first and part.kit.with_crowd else []
        self._guest = Guest(part, self._world, self._identities[plan.GUEST.name]) if is_first else None
        insist(lambda: part.api.is_well() and self._has_all_routes(), 120, "sessions and routes")
        insist(self._world.reflectors_have_started, 120, "the reflectors")
        part.diary.write("world", site=config["site"], identities=self._identities)

    def _first_config(self):
        return self._names[0] in self._part.api.customers() and self._part.api.get("config", 3)

    def _has_all_routes(self):
        tables = self._world.tables()
        return all(each.routes_for(peer) <= set(held) for each in self._customers for peer, held in tables[each.name].items())

    def play(self):
        part = self._part
        part.get_ready()
        sleep_until(part.start)
        part.fork(traffic.play, self._identities)
        part.fork(stalls.listen_to_pulses)
        if not part.schedule.is_short:
            part.fork(route_probes.play)
        if self._crowd:
            part.fork(crowd.play)
        with Chores() as watching:
            for reflector in plan.REFLECTORS:
                watching.repeat(1, self._note_reflector, reflector)
            with Chores() as load:
                load.repeat(0.25, self._churn, itertools.count())
                for name in self._names:
                    load.repeat(0.5, Client(part, name).check_then_write, name)
                for router in self._crowd:
                    load.repeat(1, self._blink, router, itertools.cycle(["disable", "enable"]))
                if self._guest:
                    load.repeat(0.1, self._guest.live_once)
                Episodes(part, world=self._world).play()
                sleep_until(part.end)
            self._take_stock()

    def _note_reflector(self, name):
        start = time.time()
        self._part.diary.write("reflector", name=name, routes=self._world.glance_at(name), start=start)

    @staticmethod
    def _blink(router, commands):
        router.ask(f"{next(commands)} blinking")

    def _churn(self, numbers):
        number = next(numbers) % 65536
        for customer, routes in self._churned.items():
            routes.append(customer.churned_route(number))
            withdrawn = len(routes) > CHURNED_AT_ONCE and routes.popleft()
            self._world.churn(customer, routes[-1], withdrawn)
            if withdrawn:
                self._part.diary.write("withdrawn", prefix=withdrawn)

    def _take_stock(self):
        read = functools.partial(Client(self._part, "last").read_all, self._names)
        wait_for(lambda: self._part.api.is_well(border_states=["serving"]), 120)
        time.sleep(3)
        for _ in range(5):  # a request that was given up on may still take effect, and then we look again
            stored = wait_for(read, 5)
            time.sleep(2)
            tables = self._world.tables()
            if stored == wait_for(read, 5):
                break
        self._part.diary.write("end", tables=tables, stored=stored,
                               churned={each.name: list(routes) for each, routes in self._churned.items()})


def play(part):
    Edge(part).play()
