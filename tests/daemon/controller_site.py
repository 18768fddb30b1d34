"""A site of real processes on loopback addresses of its own, for tests of its controllers."""

import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest

PERCHD = Path(os.environ.get("PERCH_BIN", Path(__file__).parents[2] / "build/bin")) / "perchd"

# Longer than any wait that a controller makes before it starts its member.
LONGER_THAN_PATIENCE_S = 5

SITE = """site: {name: test, number: 1, asn: 64500, reflectors: [100.64.0.1, 100.64.0.2],
       core: {vni: 100, switches: [127.0.0.1], subnet: 100.64.0.0/16, sandbox_addresses: 100.64.128.0/17}}"""
CUSTOMER = "customers: [{name: bakery, circuits: [{name: CIRCUIT, vni: 7, switches: [127.0.0.1], addresses: [10.0.0.1/30]}]}]"


def eventually(condition, timeout_s=90):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return result


def address_of(index):
    return f"127.{128 + (os.getpid() >> 12) % 127}.{os.getpid() >> 4 & 255}.{(os.getpid() & 15) << 4 | index}"


class Node:
    def __init__(self, role, index, folder):
        self.role, self.name = role, f"{role}-{index}"
        self.address = address_of({"controller": 0, "host": 8, "io": 10}[role] + index)
        self.data = folder / self.name
        self.keys = folder / "keys" / self.name
        self.file = self.keys / "node.yaml"
        self.process = None

    def add_settings(self, text):
        self.file.write_text(f"{self.file.read_text()}{text}\n")

    def start(self):
        # Linux shares the cores among sessions, and each process of tests/interop has one (journal/steady-tests.md).
        self.process = subprocess.Popen([PERCHD, self.role, "--config", self.file], start_new_session=True)

    def kill(self):
        if self.process and self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
            # Its etcd keeps its ports until its last thread has ended.
            threads = ["ps", "-e", "-L", "-o", "pgid=,state="]
            eventually(lambda: not re.search(rf"\b{self.process.pid} [^Z]", subprocess.check_output(threads, text=True)))


class Controller(Node):
    def __init__(self, index, folder):
        super().__init__("controller", index, folder)

    def copy_disk(self):
        os.killpg(self.process.pid, signal.SIGSTOP)
        # A rename that is under way outlasts the signal.
        shutil.copytree(self.data, self.data.with_suffix(".old"), ignore=shutil.ignore_patterns("*.new", "sockets"))
        os.killpg(self.process.pid, signal.SIGCONT)

    def swap_disk(self, disk):
        if disk in ("old", "empty"):
            shutil.rmtree(self.data)
        if disk == "old":
            self.data.with_suffix(".old").rename(self.data)
        if disk == "unreadable":
            for log in self.data.glob("etcd/member/wal/*.wal"):
                log.write_bytes(b"garbage" * 1000)
        if disk == "without its record":
            (self.data / "record.json").unlink()

    def standing(self):
        tls = ssl.create_default_context(cafile=self.keys / "ca.pem")
        tls.load_cert_chain(self.keys / "node.pem")
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        try:
            with direct.open(f"https://{self.address}:7480/v1/etcd", timeout=5) as response:
                return json.load(response)
        except OSError:
            return {"state": "down", "reason": ""}

    def etcd_pid(self):
        return self.child_pid("etcd")

    def etcd_command(self):
        """Runs its member by hand, with no proxy."""
        return [*Path(f"/proc/{self.etcd_pid()}/cmdline").read_text().split("\0")[:-1],
                f"--listen-peer-urls=https://{self.address}:7478", f"--listen-client-urls=https://{self.address}:7479",
                f"--cert-file={self.keys}/node.pem", f"--key-file={self.keys}/node.pem", f"--trusted-ca-file={self.keys}/ca.pem",
                "--experimental-peer-skip-client-san-verification"]

    def child_pid(self, name):
        tasks = Path(f"/proc/{self.process.pid}/task")
        children = "".join(file.read_text() for file in tasks.glob("*/children") if file.exists()).split()
        return int("".join(pid for pid in children if Path(f"/proc/{pid}/comm").read_text() == name + "\n"))

    def etcdctl(self, *arguments):
        command = ["etcdctl", f"--endpoints=https://{self.address}:7479", f"--cacert={self.keys}/ca.pem",
                   f"--cert={self.keys}/node.pem", f"--key={self.keys}/node.pem", "--write-out=json", *arguments]
        result = subprocess.run(command, capture_output=True, env={"PATH": os.environ["PATH"]})
        return result.returncode == 0 and json.loads(result.stdout)

    def member_id(self):
        return eventually(lambda: self.etcdctl("member", "list"))["header"]["member_id"]

    def voters(self):
        return [member for member in eventually(lambda: self.etcdctl("member", "list"))["members"] if "isLearner" not in member]


class Site(list):
    """Its controllers. The host and the I/O node run only after serve_customer()."""

    def __init__(self, controllers, folder):
        super().__init__(Controller(index, folder) for index in range(controllers))
        self.folder, self.keys, self.writes = folder, folder / "keys", 0
        self.nodes = [Node("host", 0, folder), Node("io", 0, folder)]
        subprocess.run([PERCHD.with_name("perch"), "init", self.keys, "--site", "test",
                        *(f"--{node.role}={node.name}={node.address}" for node in [*self, *self.nodes])], check=True)
        for controller in self:
            controller.add_settings(f"data_dir: {controller.data}")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        kill(*self, *self.nodes)
        shutil.rmtree(self.folder)

    def serve_customer(self):
        start(*self.nodes)
        self.await_leader()
        self.perch("apply", "-f", "-", text=SITE)
        return self.name_circuit("first")

    def name_circuit(self, name):
        """Makes a change, and sees it in the sandbox. Returns its revision."""
        revision = self.perch("apply", "-f", "-", "--wait", "--timeout=60", "--json", text=CUSTOMER.replace("CIRCUIT", name))["revision"]
        assert name in self.perch("show", "circuits", "bakery")
        return revision

    def add_customers(self, *names):
        self.await_leader()
        self.perch("apply", "-f", "-", text=f"{SITE}\ncustomers: {json.dumps([{'name': name} for name in names])}")

    def customers(self):
        self.await_leader()
        return [customer["name"] for customer in self.perch("get", "customers", "--json")["customers"]]

    def start_on_empty_disks(self):
        kill(*self)
        for controller in self:
            shutil.rmtree(controller.data, ignore_errors=True)  # a new machine has none
        self.writes = 0
        start(*self)
        self.await_whole()

    def restore_to_empty_disks(self, backup):
        self.start_on_empty_disks()
        self.await_leader()
        self.perch("restore", backup)

    def recover_from(self, survivor):
        """What an operator does when only that controller's disk is left."""
        kill(*self)
        export(survivor.data, self.folder / "exported").check_returncode()
        self.restore_to_empty_disks(self.folder / "exported")

    def await_leader(self):
        return eventually(lambda: self.perch("status", "--json", check=False).get("leader"))

    def write(self, through):
        self.writes += 1
        eventually(lambda: through.etcdctl("put", f"test/{self.writes}", "acknowledged"))

    def perch(self, *arguments, check=True, text=None):
        command = [PERCHD.with_name("perch"), "--config", self.keys / "admin.yaml", *arguments]
        output = subprocess.run(command, check=check, input=text, stdout=subprocess.PIPE, text=True).stdout
        return json.loads(output or "{}") if "--json" in arguments else output

    def await_voting(self, controller):
        eventually(lambda: controller.standing()["state"] == "voting")

    def await_whole(self, controllers=None):
        """They all vote, and each holds every write that was acknowledged."""
        for controller in controllers or self:
            self.await_voting(controller)
        for controller in controllers or self:
            found = eventually(lambda: controller.etcdctl("get", "--prefix", "test/"))
            assert found.get("count", 0) == self.writes
        if not controllers:
            assert sorted(member["name"] for member in self[0].voters()) == [c.name for c in self]

    def age_disks(self, controllers):
        """Copies their disks, and goes on until everyone knows that they have got further."""
        for controller in controllers:
            controller.copy_disk()
        self.write(self[0])
        for controller in controllers:
            then = json.loads((controller.data.with_suffix(".old") / "record.json").read_text())["progress"]
            for other in self:
                if other is not controller:
                    eventually(lambda: other.standing()["record"]["remembered"].get(controller.name, 0) > then)


def export(data_dir, file):
    return subprocess.run([PERCHD, "export", data_dir, file], stderr=subprocess.PIPE, text=True)


def run_as(context, *arguments, text=None):
    command = [PERCHD.with_name("perch"), "--config", context, *arguments]
    return subprocess.run(command, input=text, capture_output=True, text=True)


def start(*controllers):
    for controller in controllers:
        controller.start()


def kill(*controllers):
    for controller in controllers:
        controller.kill()


def stays_out(controller, reason):
    eventually(lambda: reason in controller.standing()["reason"])
    time.sleep(LONGER_THAN_PATIENCE_S)
    assert controller.standing()["state"] == "waiting"


@pytest.fixture
def site(request, tmp_path):
    with Site(getattr(request, "param", 3), tmp_path) as site:
        start(*site)
        site.await_whole()
        site.write(site[0])
        yield site
