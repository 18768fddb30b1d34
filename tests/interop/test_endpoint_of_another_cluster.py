"""With an etcd of the operator's own, one endpoint that answers for another, empty cluster makes no second site."""

import os
import shutil
import subprocess
import time
from contextlib import ExitStack, closing, contextmanager

from etcd_sites import Site, add_customer, address_of, run_as, start

CLEAN = {"PATH": os.environ["PATH"]}


class Member:
    def __init__(self, folder, number):
        self.name, self.address, self.process = f"etcd-{number}", address_of(12 + number), None
        self.data, self.keys = folder / self.name, folder / "theirs" / self.name
        self.endpoint, self.peer = f"{self.address}:2379", f"http://{self.address}:2380"

    def start(self, cluster):
        self.process = subprocess.Popen([
            "etcd", f"--name={self.name}", f"--data-dir={self.data}", "--log-level=fatal", "--logger=zap",
            f"--listen-client-urls=https://{self.endpoint}", f"--advertise-client-urls=https://{self.endpoint}",
            f"--listen-peer-urls={self.peer}", f"--initial-advertise-peer-urls={self.peer}", "--initial-cluster=" +
            ",".join(f"{each.name}={each.peer}"
                     for each in cluster), "--client-cert-auth", f"--cert-file={self.keys}/node.pem",
            f"--key-file={self.keys}/node.pem", f"--trusted-ca-file={self.keys}/ca.pem", "--max-txn-ops=16384",
            "--max-request-bytes=34603008", "--auto-compaction-retention=1m"], env=CLEAN)

    def close(self):
        if self.process:
            self.process.kill()
            self.process.wait()


def ask_each(site, *arguments, text=None):
    results = [
        run_as(site.keys / "admin.yaml", "--api", f"{each.address}:7480", *arguments, text=text) for each in site]
    return [result.stdout + result.stderr for result in results]


@contextmanager
def after_the_members_return(tmp_path, comes_back_empty):
    with Site(3, tmp_path) as site, ExitStack() as stack:
        members = [stack.enter_context(closing(Member(tmp_path, number))) for number in range(3)]
        run_as("none", "init", tmp_path / "theirs", "--site", "theirs",
               *(f"--controller={each.name}={each.address}" for each in members)).check_returncode()
        for member in members:
            member.start(members)
        for controller in site:
            controller.add_settings(f"""etcd: {{endpoints: {[each.endpoint for each in members]}, prefix: /perch/test/,
                ca_file: {members[0].keys}/ca.pem, cert_file: {members[0].keys}/node.pem,
                key_file: {members[0].keys}/node.pem}}"""
                                    )
        start(*site)
        site.serve_customer()
        site.perch("backup", tmp_path / "backup")

        members[0].close()
        if comes_back_empty:  # its machine is installed anew, and etcd starts before it has been told of the others
            shutil.rmtree(members[0].data)
        members[0].start(members[:1])
        time.sleep(5)
        for member in members[1:]:  # a rolling restart, which makes each controller choose a member again
            member.close()
            member.start(members)
            time.sleep(6)

        yield site, members[0]


def list_customers(tmp_path, comes_back_empty):
    with after_the_members_return(tmp_path, comes_back_empty) as (site, _):
        assert all("bakery" in listing for listing in ask_each(site, "get", "customers")), ask_each(site, "status")


def make_a_change(tmp_path, comes_back_empty):
    with after_the_members_return(tmp_path, comes_back_empty) as (site, member):
        statuses = ask_each(site, "status")
        print(*statuses, sep="\n")
        advising = [each for each, status in zip(site, statuses) if "perch restore" in status]
        api = ["--api", f"{(advising or site)[0].address}:7480"]
        if advising:
            site.perch(*api, "restore", tmp_path / "backup")
        assert add_customer(site, "clinic", *api)
        member.close()  # one member of three
        time.sleep(5)
        assert sorted(site.customers()) == ["bakery", "clinic"]


def test_every_controller_still_knows_the_customer(tmp_path):
    list_customers(tmp_path, comes_back_empty=True)


def test_a_change_that_is_then_acknowledged_outlives_that_member(tmp_path):
    make_a_change(tmp_path, comes_back_empty=True)


def test_control_the_member_comes_back_with_its_disk(tmp_path):
    make_a_change(tmp_path, comes_back_empty=False)
