"""Real controllers and real etcd members, killed and brought back on good, old and empty disks."""

import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest

PERCHD = Path(os.environ.get("PERCH_BIN", Path(__file__).parents[2] / "build/bin")) / "perchd"

# Longer than any wait that a controller makes before it starts its member.
LONGER_THAN_PATIENCE_S = 5


def eventually(condition, timeout_s=90):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return result


class Controller:
    def __init__(self, index, folder):
        self.name = f"controller-{index}"
        self.address = f"127.{128 + (os.getpid() >> 13) % 127}.{os.getpid() >> 5 & 255}.{(os.getpid() & 31) << 3 | index}"
        self.data = folder / self.name
        self.keys = folder / "keys" / self.name
        self.file = self.keys / "node.yaml"
        self.process = None

    def start(self):
        self.process = subprocess.Popen([PERCHD, "controller", "--config", self.file], process_group=0)

    def kill(self):
        if self.process and self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()

    def copy_disk(self):
        os.killpg(self.process.pid, signal.SIGSTOP)
        shutil.copytree(self.data, self.data.with_suffix(".old"))
        os.killpg(self.process.pid, signal.SIGCONT)

    def swap_disk(self, disk):
        if disk in ("old", "empty"):
            shutil.rmtree(self.data)
        if disk == "old":
            self.data.with_suffix(".old").rename(self.data)
        if disk == "unreadable":
            for log in self.data.glob("etcd/member/wal/*.wal"):
                log.write_bytes(b"garbage" * 1000)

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
        tasks = Path(f"/proc/{self.process.pid}/task")
        return int("".join(file.read_text() for file in tasks.glob("*/children") if file.exists()))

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
    writes = 0

    def write(self, through):
        self.writes += 1
        eventually(lambda: through.etcdctl("put", f"test/{self.writes}", "acknowledged"))

    def perch(self, *arguments, check=True):
        command = [PERCHD.with_name("perch"), "--config", self.keys / "admin.yaml", *arguments]
        output = subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True).stdout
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
    site = Site(Controller(index, tmp_path) for index in range(getattr(request, "param", 3)))
    site.keys = tmp_path / "keys"
    try:
        subprocess.run([PERCHD.with_name("perch"), "init", tmp_path / "keys", "--site", "test",
                        *(f"--controller={controller.name}={controller.address}" for controller in site)], check=True)
        for controller in site:
            controller.file.write_text(f"{controller.file.read_text()}data_dir: {controller.data}\n")
        start(*site)
        site.await_whole()
        site.write(site[0])
        yield site
    finally:
        kill(*site)
        shutil.rmtree(tmp_path)


@pytest.mark.parametrize("disk", ["good", "old", "empty", "unreadable"])
def test_a_returning_controller_is_a_new_member_unless_its_disk_is_good(site, disk):
    before = site[0].member_id()
    site.age_disks([site[0]])
    kill(site[0])
    site.write(site[1])
    site[0].swap_disk(disk)
    start(site[0])
    site.await_whole()
    assert (site[0].member_id() == before) == (disk == "good")


@pytest.mark.parametrize("site", [5], indirect=True)
@pytest.mark.parametrize("disk", ["old", "empty"])
def test_two_of_five_return_together(site, disk):
    site.age_disks(site[:2])
    kill(*site[:2])
    site.write(site[4])
    for controller in site[:2]:
        controller.swap_disk(disk)
    start(*site[:2])
    site.await_whole()


@pytest.mark.parametrize("site", [1, 3, 5], indirect=True)
def test_a_majority_brings_the_site_back_after_all_were_killed(site):
    kill(*site)
    majority, rest = site[len(site) // 2 :], site[: len(site) // 2]
    start(*majority)
    site.await_whole(majority)
    start(*rest)
    site.await_whole()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_bad_disk_and_a_laggard_do_not_outvote_an_acknowledged_write(site, disk):
    bad, laggard, keeper = site
    site.age_disks([bad])
    kill(laggard)
    site.write(keeper)
    kill(bad, keeper)
    bad.swap_disk(disk)

    start(bad, laggard)
    stays_out(bad, f"this disk is {disk}")
    start(keeper)
    site.await_whole()


def test_two_wiped_controllers_do_not_found_a_new_site_and_the_operator_can_recover_the_old(site):
    # A lone disk gives back what it knows to be committed, and notes that only with a later write.
    site.write(site[2])
    eventually(lambda: site[2].etcdctl("put", "later", "may be lost"))
    kill(*site)
    for controller in site[:2]:
        controller.swap_disk("empty")
    start(*site[:2])
    stays_out(site[0], "needs all 3 controllers")

    (site[2].data / "sole-survivor").touch()
    start(site[2])
    site.await_whole()


@pytest.mark.parametrize("site", [5], indirect=True)
def test_a_controller_that_dies_while_rejoining_does_not_block_the_next(site):
    first, second = site[:2]
    abandoned = first.member_id()
    kill(first, second)
    eventually(lambda: site[4].etcdctl("get", "test/1"))
    assert site[4].etcdctl("member", "remove", f"{abandoned:x}")
    assert site[4].etcdctl("member", "add", first.name, "--learner", f"--peer-urls=https://{first.address}:7478")

    start(second)
    site.await_whole(site[1:])
    start(first)
    site.await_whole()


@pytest.mark.parametrize("site", [5], indirect=True)
def test_two_unfinished_joins_leave_a_quorum_of_three(site):
    kill(*site[:2])
    with socket.create_server((site[0].address, 7478)), socket.create_server((site[1].address, 7478)):  # etcd cannot start
        for controller in site[:2]:
            controller.swap_disk("empty")
            start(controller)
            eventually(lambda: controller.standing().get("record", {}).get("progress"))  # it has been added as a learner
            site.write(site[4])
            assert len(site[4].voters()) >= 4
    site.await_whole()


def test_a_member_that_crashes_by_itself_resumes(site):
    before = site[1].member_id()
    os.kill(site[1].etcd_pid(), signal.SIGKILL)
    site.write(site[1])
    assert site[1].member_id() == before
    site.await_whole()


@pytest.mark.parametrize("site", [5], indirect=True)
def test_a_good_disk_resumes_although_all_other_members_are_new(site):
    kill(site[0])
    for controller in site[1:]:
        kill(controller)
        controller.swap_disk("empty")
        start(controller)
        site.await_whole(site[1:])
    start(site[0])
    site.await_whole()


def test_a_sole_survivor_acknowledges_nothing_until_a_majority_holds_it(site):
    kill(*site)
    site[0].swap_disk("empty")
    (site[2].data / "sole-survivor").touch()
    start(site[2])
    site.await_voting(site[2])
    time.sleep(LONGER_THAN_PATIENCE_S)
    assert site.perch("status", "--json", check=False)["verdict"] == "no_leader"
    start(site[0])
    eventually(lambda: site.perch("status", "--json", check=False).get("leader"))


def test_a_sole_survivor_waits_while_another_controller_has_a_disk(site):
    kill(*site)
    (site[2].data / "sole-survivor").touch()
    start(site[1])
    eventually(lambda: site[1].standing()["state"] == "waiting")
    start(site[2])
    stays_out(site[2], "controller-1 has a disk too")

    start(site[0])  # these two have a quorum, so the mark was a mistake
    site.await_whole()
    assert not (site[2].data / "sole-survivor").exists()


@pytest.mark.parametrize("how, status", [(signal.SIGTERM, 0), (signal.SIGKILL, -signal.SIGKILL)])
def test_the_member_ends_with_its_controller(site, how, status):
    command_line = Path(f"/proc/{site[0].etcd_pid()}/cmdline")
    site[0].process.send_signal(how)
    assert site[0].process.wait(timeout=60) == status
    eventually(lambda: subprocess.run(["grep", "-qs", "etcd", command_line]).returncode != 0)
