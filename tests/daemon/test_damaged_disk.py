"""One controller of three has a disk that is damaged in a way that etcd does not notice."""

import os
import subprocess

import pytest
from controller_site import eventually, export, kill, start


def status_of(controller):
    return eventually(lambda: controller.etcdctl("endpoint", "status"))[0]["Status"]


def age_the_log(controller):
    """As half an hour of heartbeats would, so that a new member is sent a snapshot."""
    keys = controller.keys
    command = ["etcdctl", f"--endpoints=https://{controller.address}:7479", f"--cacert={keys}/ca.pem",
               f"--cert={keys}/node.pem", f"--key={keys}/node.pem", "check", "perf", "--load=m"]

    def is_old():
        return status_of(controller)["raftIndex"] > 10_500

    while not is_old():  # the load ends after a minute, which may be too soon on a busy machine
        prefix = f"--prefix=filler/{status_of(controller)['raftIndex']}/"
        with subprocess.Popen([*command, prefix], env={"PATH": os.environ["PATH"]}, stdout=subprocess.DEVNULL) as load:
            try:
                eventually(lambda: is_old() or load.poll() is not None, timeout_s=180)
            finally:
                load.kill()
    eventually(lambda: controller.etcdctl("del", "--prefix", "filler/"))


def let_lead_raft(site, winner):
    members = {controller.member_id(): controller for controller in site}

    def leads():
        leader = members.get(status_of(winner).get("leader"))
        if leader not in (None, winner):
            leader.etcdctl("move-leader", f"{winner.member_id():x}")
        return leader is winner

    eventually(leads)


def test_an_empty_controller_joins_though_a_voter_has_a_damaged_record(site):
    database = site[0].data / "etcd/member/snap/db"
    for _ in range(2):  # a key shows in the file only after the transaction before it is whole
        site.write(site[0])
        eventually(lambda: f"test/{site.writes}".encode() in database.read_bytes())
    kill(site[0])
    database.write_bytes(database.read_bytes().replace(b"acknowledged", b"bcknowledged"))
    start(site[0])
    site.await_whole()

    kill(site[2])
    site[2].swap_disk("empty")
    start(site[2])
    site.await_whole()


def test_a_controller_whose_own_record_is_damaged_joins_afresh_and_keeps_its_files(site):
    kill(site[0])
    (site[0].data / "record.json").write_text("garbled")
    start(site[0])
    site.await_whole()
    assert (site[0].data / "set-aside-1/etcd").exists()
    assert (site[0].data / "record.json.damaged").read_text() == "garbled"


@pytest.mark.alone  # its load would disturb the others
def test_a_damaged_snapshot_does_not_spread_to_the_controllers_that_rejoin(site):
    site.add_customers("bakery", "clinic", "dairy")
    age_the_log(site[1])
    kill(site[1])
    database = site[1].data / "etcd/member/snap/db"
    assert b"perch/state/customer/3" in database.read_bytes()
    database.write_bytes(database.read_bytes().replace(b"perch/state/customer/3", b"perch/stete/customer/3"))
    start(site[1])
    site.await_whole()

    for controller in (site[2], site[0]):
        let_lead_raft(site, site[1])
        kill(controller)
        controller.swap_disk("empty")
        start(controller)
        site.await_whole()
    kill(*site)
    for controller in (site[2], site[0]):
        backup = site.folder / f"{controller.name}.backup"
        result = export(controller.data, backup)
        assert result.returncode == 0, result.stderr
        assert "dairy" in backup.read_text()
