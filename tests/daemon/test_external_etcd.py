"""Real controllers on an etcd that somebody else runs, with certificates from another authority."""

import json
import os
import shutil
import subprocess
import time

import pytest
from controller_site import PERCHD, Site, address_of, eventually, kill, start

LIMITS = ["--max-txn-ops=16384", "--max-request-bytes=34603008"]
PREFIX = "/sites/test/"


class Etcd:
    def __init__(self, folder):
        self.address, self.data, self.process = address_of(12), folder / "etcd", None
        self.endpoint = f"{self.address}:2379"
        subprocess.run([PERCHD.with_name("perch"), "init", folder / "theirs", "--site", "theirs",
                        f"--controller=etcd={self.address}"], check=True)
        self.ca, self.key = folder / "theirs/etcd/ca.pem", folder / "theirs/etcd/node.pem"

    def start(self, *flags):
        self.process = subprocess.Popen(
            ["etcd", f"--data-dir={self.data}", f"--listen-client-urls=https://{self.endpoint}", "--log-level=error", "--logger=zap",
             f"--advertise-client-urls=https://{self.endpoint}", f"--listen-peer-urls=http://{self.address}:2380", "--client-cert-auth",
             f"--cert-file={self.key}", f"--key-file={self.key}", f"--trusted-ca-file={self.ca}", *flags], env={"PATH": os.environ["PATH"]})
        eventually(lambda: self.etcdctl("get", "anything") is not None)

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def etcdctl(self, *arguments):
        result = subprocess.run(["etcdctl", f"--endpoints=https://{self.endpoint}", f"--cacert={self.ca}", f"--cert={self.key}",
                                 f"--key={self.key}", *arguments], capture_output=True, text=True, env={"PATH": os.environ["PATH"]})
        return result.stdout if result.returncode == 0 else None

    def settings(self, **changes):
        keys = {"endpoints": f"[{address_of(13)}:2379, {self.endpoint}]",  # the first is down
                "prefix": PREFIX, "ca_file": self.ca, "cert_file": self.key, "key_file": self.key} | changes
        return "etcd:\n" + "\n".join(f"  {key}: {value}" for key, value in keys.items() if value)


@pytest.fixture
def site(tmp_path):
    with Site(3, tmp_path) as site:
        site.etcd = Etcd(tmp_path)
        yield site
        site.etcd.stop()


def start_controllers(site):
    for controller in site:
        controller.add_settings(site.etcd.settings())
    start(*site)


def check(site, **changes):
    site[0].add_settings(site.etcd.settings(**changes))
    return subprocess.run([PERCHD, "controller", "--config", site[0].file, "--check"], capture_output=True, text=True)


def test_a_site_runs_on_it_with_any_one_controller_and_keeps_to_its_prefix(site):
    start_controllers(site)
    eventually(lambda: "no etcd endpoint can be used" in site.perch("status", check=False))
    site.etcd.start(*LIMITS)
    site.serve_customer()
    leader = site.await_leader()
    kill(*sorted(site, key=lambda controller: controller.name != leader)[:2])
    site.name_circuit("later")

    keys = site.etcd.etcdctl("get", "--prefix", "--keys-only", "").split()
    assert keys and all(key.startswith(PREFIX) for key in keys)
    assert not any(controller.data.exists() for controller in site)


def test_changes_take_effect_after_it_is_set_back(site):
    site.etcd.start(*LIMITS)
    start_controllers(site)
    site.serve_customer()
    assert site.etcd.etcdctl("snapshot", "save", site.folder / "snapshot") is not None
    lost = [site.name_circuit(f"lost-{number}") for number in range(3)]

    kill(*site)
    site.etcd.stop()
    shutil.rmtree(site.etcd.data)
    site.etcd.etcdctl("snapshot", "restore", site.folder / "snapshot", f"--data-dir={site.etcd.data}")
    site.etcd.start(*LIMITS)
    site.etcd.etcdctl("put", PREFIX + "perch/state/history-lost", "yes")
    start(*site)
    site.await_leader()
    assert site.name_circuit("later") > max(lost)


@pytest.mark.parametrize("limits", [LIMITS, LIMITS[:1], LIMITS[1:]])
def test_the_check_names_the_flags_that_it_lacks(site, limits):
    site.etcd.start(*limits)
    result = check(site)
    assert result.returncode == (0 if limits == LIMITS else 1), result.stderr
    assert (" ".join(LIMITS) in result.stderr) == (limits != LIMITS)


@pytest.mark.parametrize("changes, status, complaint", [
    ({"ca_file": "ca.pem"}, 1, "Ssl handshake failed"),  # the site's own authority
    ({"cert_file": "node.pem", "key_file": "node.pem"}, 1, "no etcd endpoint can be used"),
    ({"key_file": "ca.pem"}, 2, "holds no PRIVATE KEY"),
    ({"ca_file": "nowhere.pem"}, 2, "etcd.ca_file: "),
    ({"ca_file": None, "cert_file": None, "key_file": None}, 2, "etcd.ca_file: missing"),
    ({"endpoints": "['https://etcd:2379']"}, 2, "etcd.endpoints[0]: must be HOST:PORT"),
])
def test_the_check_says_what_is_wrong(site, changes, status, complaint):
    site.etcd.start(*LIMITS)
    result = check(site, **changes)
    assert result.returncode == status and complaint in result.stderr


def test_the_status_says_when_it_is_full(site):
    site.etcd.start(*LIMITS)
    start_controllers(site)
    site.await_leader()
    site.etcd.stop()
    site.etcd.start(*LIMITS, "--quota-backend-bytes=1")
    eventually(lambda: "database space exceeded" in site.perch("status", check=False), 30)


def test_the_status_and_the_check_say_when_it_is_not_being_compacted(site):
    def is_reported():
        status = site.perch("status", "--json", check=False)
        return "--auto-compaction-retention" in str(status) if status.get("leader") else None

    key = PREFIX + "perch/uncompacted-since"
    site.etcd.start(*LIMITS)
    start_controllers(site)
    site.await_leader()
    eventually(lambda: site.etcd.etcdctl("get", key), 30)
    assert not is_reported()

    site.etcd.etcdctl("put", key, str(int(time.time()) - 4 * 3600))
    eventually(is_reported)
    result = subprocess.run([PERCHD, "controller", "--config", site[0].file, "--check"], capture_output=True, text=True)
    assert result.returncode == 0 and "for 4 hours" in result.stderr

    latest = json.loads(site.etcd.etcdctl("get", key, "--write-out=json"))["header"]["revision"]
    site.etcd.etcdctl("compact", str(latest))
    eventually(lambda: is_reported() is False)
