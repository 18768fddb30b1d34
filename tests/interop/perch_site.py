"""A site of real perchd processes and a real etcd, driven through `perch` as an operator would."""

import json
import os
import threading
from collections import Counter

from world import eventually, fast_path_mb


class Site:
    folder, _prefix, perchd = "site", "", "perchd"

    def __init__(self, world, hosts=3, io_nodes=2, controllers=1, io_apart=False, node_settings=None, folder="site",
                 fast_path=os.environ.get("PERCH_FAST_PATH", "auto"), racks=None, perchd="perchd"):
        """With `io_apart`, each I/O node has a machine of its own. `node_settings` is a line for theirs and the hosts' files."""
        self.world, self.folder, self.perchd = world, folder, perchd
        self._prefix = "" if folder == "site" else f"{folder}-"  # keeps a second site's data and logs apart
        counts = {"controller": controllers, "io": io_nodes, "host": hosts}
        names = [f"{role}-{i}" for role, count in counts.items() for i in range(count)]
        io_apart = io_apart or fast_path == "xdp"
        self.machines = {name: world.machine(name) for name in names if io_apart and name.startswith("io")}
        self.addresses = {name: self.machines[name].address if name in self.machines else world.new_local_address()
                          for name in names}
        self.processes = {}
        rack = {name: f"@rack-{int(name.split('-')[1]) % racks}" if racks else "" for name in names}
        nodes = " ".join(f"--{name.split('-')[0]} {name}={address}{rack[name]}" for name, address in self.addresses.items())
        world.run(f"perch init {folder} --site test {nodes}")
        for name in self.names("controller") + self.names("host"):
            world.run(f"echo 'data_dir: /run/{self._prefix}{name}' >>{folder}/{name}/node.yaml")
        for name in self.names("io") + self.names("host") if node_settings else []:
            world.run(f"echo '{node_settings}' >>{folder}/{name}/node.yaml")
        for name in self.names("io"):
            world.run(f"printf 'fast_path: {fast_path}\\nfast_path_mb: {fast_path_mb()}\\n' >>{folder}/{name}/node.yaml")
            if fast_path == "xdp":  # a veth takes XDP's frames only if it polls
                world.run(f"ethtool -K {name} gro on")
        for name in names:
            self.start(name)
        eventually(lambda: sum(node["state"] == "up" for node in self.json("nodes")["nodes"]) == len(names))

    def names(self, role):
        return [name for name in self.addresses if name.startswith(role)]

    @property
    def io_addresses(self):
        return [self.addresses[name] for name in self.names("io")]

    def start(self, name):
        if name.startswith("controller") and name != "controller-0":
            # Or etcd's sockets, which are not bound, would come from the first one's address, and be lost with it.
            own = self.addresses[name]
            self.world.run(f"ip route change local {own} dev underlay src {own} table local", check=False)
        role = name.split("-")[0]
        self.processes[name] = self.machines.get(name, self.world).start(
            self._prefix + name, f"{self.perchd} {role} --config {self.world.folder}/{self.folder}/{name}/node.yaml")

    def kill(self, *names, silently=False):
        """A silent loss is that of the whole machine: nothing is left to refuse a connection."""
        if silently:
            lost = ", ".join(self.addresses[name] for name in names)
            self.world.run("nft -f -", stdin=f"""table ip loss {{ chain arrivals {{
                type filter hook input priority 0; ip saddr {{ {lost} }} drop; ip daddr {{ {lost} }} drop; }}; }}""")
        for process in [self.processes.pop(name) for name in names]:
            process.kill()

    def crashed(self):
        return [name for name, process in self.processes.items() if not process.running()]

    def perch(self, arguments, **options):
        return self.world.run(f"perch --config {self.folder}/admin.yaml {arguments}", **options)

    def json(self, arguments):
        return json.loads(self.perch(f"{arguments} --json"))

    def apply(self, document):
        """Its context file has no other site to compare public prefixes with."""
        self.perch("apply --wait --unchecked -f -", stdin=json.dumps(document))

    def customer(self, name):
        return self.json(f"get customer {name}")

    def peers(self, customer):
        return {peer["peer"]: peer for peer in self.json(f"show peers {customer}")["peers"]}

    def move(self, customer, part="owner"):
        """Moves the owner or the gate to the next node, and returns when it is there."""
        nodes = self.names("host" if part == "owner" else "io")
        target = nodes[(nodes.index(self.customer(customer)[part]) + 1) % len(nodes)]
        self.perch(f"move {customer} --to {target}")
        assert self.customer(customer)[part] == target


class Mover:
    """Moves the customers one after another until it is stopped. Every fourth move of each is of its gate."""

    def __init__(self, site, customers):
        self.moves = Counter()
        self._site = site
        self._customers = customers
        self._failure = None
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def _run(self):
        try:
            while not self._stop.wait(0.1):
                for name in self._customers:
                    self._site.move(name, "gate" if self.moves[name] % 4 == 2 else "owner")
                    self.moves[name] += 1
        except Exception as failure:
            self._failure = failure

    def wait(self, moves):
        """Returns when each customer has made that many more moves, not counting one that is under way."""
        goal = max(self.moves.values(), default=0) + moves + 1
        eventually(lambda: bool(self._failure) or all(self.moves[name] >= goal for name in self._customers))
        if self._failure:
            raise RuntimeError("a move failed") from self._failure

    def stop(self):
        self._stop.set()
        self._thread.join()
        if self._failure:
            raise RuntimeError("a move failed") from self._failure
