"""A site of real perchd processes and real etcd members on loopback addresses of its own."""

import http.client
import itertools
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
from pathlib import Path

import yaml

BIN = Path(os.environ.get("PERCH_BIN", Path(__file__).parents[2] / "build/bin"))
API_PORT = 7480
_serials = itertools.count()


def eventually(condition, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError("the site did not get there")
        time.sleep(0.05)
    return result


def comes_true(condition, timeout_s):
    try:
        return bool(eventually(condition, timeout_s))
    except TimeoutError:
        return False


class Site:
    def __init__(self, folder, controllers=1, hosts=0, io_nodes=0, name="test", number=1, programs=BIN):
        self.folder, self.name, self.number, self.programs = Path(folder) / name, name, number, Path(programs)
        self.folder.mkdir(parents=True)
        self.net = f"127.{64 + os.getpid() % 61}.{(os.getpid() // 61 * 7 + next(_serials)) % 256}"
        self.switch = f"{self.net}.200"
        counts = {"controller": controllers, "host": hosts, "io": io_nodes}
        names = [f"{role}-{i}" for role, count in counts.items() for i in range(count)]
        self.addresses = {name: f"{self.net}.{i + 1}" for i, name in enumerate(names)}
        self.keys, self.processes = self.folder / "keys", {}
        self.admin = self.keys / "admin.yaml"
        nodes = [f"--{name.split('-')[0]}={name}={address}" for name, address in self.addresses.items()]
        subprocess.run([self.programs / "perch", "init", self.keys, "--site", self.name, *nodes], check=True,
                       capture_output=True)
        for name in self.names("controller") + self.names("host"):
            self.add_settings(name, f"data_dir: {self.folder / name}")
        for name in self.names("io") if self.programs == BIN else []:
            self.add_settings(name, "fast_path: udp\nfast_path_mb: 64")

    def __enter__(self):
        try:
            self.start(*self.addresses)
            self.await_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill(*list(self.processes))
        for name in self.names("controller"):
            shutil.rmtree(self.folder / name, ignore_errors=True)

    def names(self, role):
        return [name for name in self.addresses if name.startswith(role)]

    def add_settings(self, name, text):
        with open(self.keys / name / "node.yaml", "a") as file:
            file.write(text + "\n")

    def start(self, *names):
        for name in names:
            with open(self.folder / f"{name}.log", "a") as log:
                command = [self.programs / "perchd", name.split("-")[0], "--config", self.keys / name / "node.yaml"]
                self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def signal(self, name, number):
        os.killpg(self.processes[name].pid, number)

    def kill(self, *names):
        for name in names:
            try:
                self.signal(name, signal.SIGKILL)
            except ProcessLookupError:
                pass
        for name in names:
            self.processes.pop(name).wait()

    def start_on_empty_disks(self):
        self.kill(*(name for name in self.names("controller") if name in self.processes))
        time.sleep(0.5)
        for name in self.names("controller"):
            shutil.rmtree(self.folder / name)
        self.start(*self.names("controller"))
        self.await_leader()

    def await_leader(self):
        return eventually(lambda: json.loads(self.run("status", "--json").stdout or "{}").get("leader"))

    def await_nodes(self):
        def all_up():
            nodes = json.loads(self.run("nodes", "--json").stdout or "{}").get("nodes", [])
            return sum(node["state"] == "up" and node.get("voting", True) for node in nodes) == len(self.processes)
        eventually(all_up)

    def await_protected(self):
        eventually(lambda: all(each["protected_as_site_allows"] for each in self.json("get", "customers")["customers"]))

    def run(self, *arguments, text=None, context=None):
        command = [self.programs / "perch", "--config", context or self.admin, *map(str, arguments)]
        return subprocess.run(command, input=text, capture_output=True, encoding="utf-8", timeout=150)

    def perch(self, *arguments, **options):
        result = self.run(*arguments, **options)
        if result.returncode != 0:
            raise RuntimeError(f"perch {arguments}: {result.stderr}")
        return result.stdout

    def json(self, *arguments, **options):
        return json.loads(self.perch(*arguments, "--json", **options))

    def apply(self, document, *options):
        return self.json("apply", "-f", "-", *options, text=json.dumps(document))

    def customers(self):
        return [customer["name"] for customer in self.json("get", "config").get("customers", [])]

    def backup(self):
        file = self.folder / f"backup-{next(_serials)}"
        self.perch("backup", file)
        return file

    def new_context(self, name, role):
        self.perch("token", "create", name, "--role", role, "--out", self.folder / f"{name}.yaml")
        return self.folder / f"{name}.yaml"

    def token(self, context=None):
        return yaml.safe_load(Path(context or self.admin).read_text())["sites"][0]["token"]

    def connect(self, controller="controller-0", timeout_s=20):
        tls = ssl.create_default_context(cafile=self.keys / controller / "ca.pem")
        return http.client.HTTPSConnection(self.addresses[controller], API_PORT, context=tls, timeout=timeout_s)

    def call(self, method, path, body=None, token=None, connection=None):
        """The status and the answer of one request to the API."""
        link = connection or self.connect()
        try:
            link.request(method, path, None if body is None else json.dumps(body),
                         {"Authorization": f"Bearer {token or self.token()}"})
            response = link.getresponse()
            return response.status, json.loads(response.read() or "null")
        finally:
            if not connection:
                link.close()

    def ticket(self):
        return self.call("GET", "/v1/ticket")[1]["ticket"]

    def config(self, borders=False, **more):
        """The site's own config: with reflectors of the operator's, or with borders."""
        net = f"100.{63 + self.number}"
        core = {
            "vni": 100, "switches": [self.switch], "subnet": f"{net}.0.0/16", "sandbox_addresses": f"{net}.128.0/17"}
        gateways = {"gateways": [f"{net}.0.9"], "remote_subnets": ["0.0.0.0/0"]}
        backbone = {"core": core | gateways} if borders else {"core": core, "reflectors": [f"{net}.0.1"]}
        return {"name": self.name, "number": self.number, "asn": 64500} | backbone | more

    def customer(self, name, vni, **more):
        return {
            "name": name, "circuits": [{
                "name": "shop", "vni": vni, "switches": [self.switch], "addresses": ["10.0.0.1/29"]}], "neighbours": [{
                    "address": "10.0.0.2", "asn": 65001}]} | more
