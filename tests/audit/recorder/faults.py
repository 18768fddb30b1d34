"""Faults, all made from outside. Each says which nodes it takes down and which links it cuts, and can be undone."""

import contextlib
import itertools
import os
import signal
import time

from .. import plan

_table_numbers = itertools.count()


class Faults:
    def __init__(self, site, switch, api, random):
        self._nodes, self._api, self._random = site.nodes, api, random
        self._machines = {name: node.machine for name, node in site.nodes.items()} | {plan.SWITCH: switch}
        self._spared, self._seats, self._aimed_at = set(), [], None

    def draw(self, count):
        """So many faults, yet to be entered. At most one harms a disk: a majority of lost disks needs an operator."""
        self._spared = set()
        customer = self._api.get(f"customers/{self._random.choice(plan.CUSTOMERS).name}?config=false") or {}
        self._seats = [customer[seat] for seat in ("gate", "owner", "shadow") if customer.get(seat)]
        common = [self.kill, self.kill, self.power_off, self.pause, self.pause, self.isolate, self.partition,
                  self.partition, self.cut_link, self.loss, self.clock_jump]
        first = self._random.choice(common + [self.empty_disk, self.old_disk, self.full_disk, self.kill_customers_hosts,
                                              self.kill_controllers, self.kill_everything, self.power_off_and_fence,
                                              self.clock_set_back])
        return [first] + [self._random.choice(common) for _ in range(count - 1)]

    def strike(self, fault, undo):
        """Says what was done, and when it began. Closing the ExitStack `undo` ends it."""
        self._aimed_at = time.time()
        facts = undo.enter_context(fault())
        return facts | {"what": fault.__name__, "start": self._aimed_at}

    def _victim(self, *roles):
        names = self._random.choice(roles or [plan.HOSTS, plan.HOSTS, plan.IO_NODES, plan.CONTROLLERS])
        choices = [name for name in names if name not in self._spared] or names
        busy = [name for name in self._busy_nodes() if name in choices]
        victim = self._random.choice(busy if self._random.random() < 0.7 and busy else choices)
        self._spared.add(victim)
        self._aimed_at = time.time()
        return victim

    def _busy_nodes(self):
        """The leader, and both ends of the moves under way; or, if none begins soon, one customer's nodes."""
        leader = (self._api.get("status") or {}).get("leader")
        patience = time.monotonic() + (0 if self._spared or not leader else 1)
        while time.monotonic() < patience:
            if moves := (self._api.get("moves") or {"in_progress": [{}]})["in_progress"]:
                return [leader, *(move.get(end) for move in moves for end in ("from", "to")), *self._seats[:1]]
            time.sleep(0.005)
        return [leader, *self._seats]

    @contextlib.contextmanager
    def _dropping(self, links, condition=""):
        table = f"fault{next(_table_numbers)}"
        receivers = sorted({receiver for _, receiver in links})
        for receiver in receivers:
            senders = ",".join(plan.ADDRESS[sender] for sender, to in links if to == receiver)
            self._machines[receiver].run("nft", f"""table ip {table} {{ chain input {{
                type filter hook input priority 0; ip saddr {{ {senders} }} {condition} drop; }}; }}""")
        yield
        for receiver in receivers:
            self._machines[receiver].run("nft", f"delete table ip {table}")

    @contextlib.contextmanager
    def _off(self, names):
        for name in names:
            self._nodes[name].switch_off()
        yield {"down": names}
        for name in names:
            self._nodes[name].switch_on()

    def _between(self, side, others, one_way=False):
        links = [(a, b) for a in side for b in others if b not in side]
        back = [(b, a) for a, b in links]
        return self._random.choice([links, back]) if one_way else links + back

    def kill(self):
        return self._off([self._victim()])

    def kill_customers_hosts(self):
        return self._off(self._seats[1:])

    def kill_controllers(self):
        return self._off(self._random.sample(plan.CONTROLLERS, self._random.choice([2, 3])))

    def kill_everything(self):
        return self._off(plan.NODES)

    def kill_all_hosts(self):
        return self._off(plan.HOSTS)

    @contextlib.contextmanager
    def _power_off(self, victim):
        """Unlike a killed process, a dead machine does not refuse connections."""
        machine = self._machines[victim]
        table = f"fault{next(_table_numbers)}"
        machine.run("nft", f"table ip {table} {{ chain output {{ type filter hook output priority 0; policy drop; }}; }}")
        with self._off([victim]) as facts:
            yield facts
            machine.run("nft", f"delete table ip {table}")

    def power_off(self):
        return self._power_off(self._victim())

    @contextlib.contextmanager
    def power_off_and_fence(self):
        """A customer's gate and owner at once, which only the operator can vouch for."""
        victims = self._seats[:2]
        with contextlib.ExitStack() as stack:
            for victim in victims:
                stack.enter_context(self._power_off(victim))
            time.sleep(2.5)
            yield {"down": victims, "fenced": not self._api.perch("fence", *victims).returncode}

    @contextlib.contextmanager
    def pause(self):
        node = self._nodes[self._victim()]
        node.signal(signal.SIGSTOP)
        yield {"down": [node.name]}
        node.signal(signal.SIGCONT)

    @contextlib.contextmanager
    def isolate(self):
        victim = self._victim()
        with self._dropping(self._between([victim], plan.NODES)):
            yield {"down": [victim]}

    @contextlib.contextmanager
    def partition(self):
        side = sorted({self._victim(), *self._random.sample(plan.NODES, self._random.randrange(len(plan.NODES) // 2))})
        links = self._between(side, plan.NODES, one_way=self._random.random() < 0.5)
        with self._dropping(links):
            yield {"cut": links, "side": side}

    @contextlib.contextmanager
    def cut_link(self):
        gate = self._victim(plan.IO_NODES)
        other = self._random.choice(plan.HOSTS + [plan.SWITCH])
        links = self._between([gate], [other], one_way=self._random.random() < 0.5)
        with self._dropping(links):
            yield {"cut": links}

    @contextlib.contextmanager
    def loss(self):
        victim, percent = self._victim(), self._random.choice([1, 5, 20, 50])
        links = self._between([victim], plan.NODES)
        with self._dropping(links, f"numgen random mod 100 < {percent}"):
            yield {"cut": links, "side": [victim], "percent": percent}

    @contextlib.contextmanager
    def clock_jump(self):
        node = self._nodes[self._victim()]
        offset_s = self._random.choice([-1, 1]) * self._random.choice([5, 600, 3 * 3600])
        node.set_clock(offset_s)
        yield {"node": node.name, "offset_s": offset_s}
        node.set_clock(0)

    @contextlib.contextmanager
    def clock_set_back(self):
        """A controller's, by hours. Then the others restart, so that it needs its timers to find them again."""
        victim = self._victim(plan.CONTROLLERS)
        for offset_s in 3 * 3600, 0:
            self._nodes[victim].set_clock(offset_s)
            time.sleep(1)
        with self._off([name for name in plan.CONTROLLERS if name != victim]) as facts:
            yield facts

    @contextlib.contextmanager
    def _other_disk(self, old):
        victim = self._victim(plan.CONTROLLERS)
        with self._off([victim]) as facts:
            yield facts
            self._nodes[victim].replace_disk(old)

    def empty_disk(self):
        return self._other_disk(old=False)

    def old_disk(self):
        return self._other_disk(old=True)

    @contextlib.contextmanager
    def lose_most_disks(self):
        """With the operator's remedy. It may lose the last changes, so it is played only on request."""
        survivor = self._victim(plan.CONTROLLERS)
        with self._off(plan.CONTROLLERS) as facts:
            yield facts
            for name in set(plan.CONTROLLERS) - {survivor}:
                self._nodes[name].replace_disk(old=False)
            (self._nodes[survivor].disk / "sole-survivor").touch()

    @contextlib.contextmanager
    def full_disk(self):
        node = self._nodes[self._victim(plan.CONTROLLERS)]
        with open(node.disk / "ballast", "wb", buffering=0) as ballast:
            os.unlink(ballast.name)
            with contextlib.suppress(OSError):
                while True:
                    ballast.write(bytes(1 << 20))
            yield {"down": [node.name]}
