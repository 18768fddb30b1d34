"""After the sole-survivor step the three etcd members must hold the same data.

etcd applies an entry to its database before it has written down that the entry is committed. `--force-new-cluster` then
drops that entry from the survivor's log but not from its database, and the members that join replay the log without it.
Their revisions differ from then on, so each of the leader's compare-and-sets succeeds on some members and fails on the others.
"""

import os
import random
import signal
import subprocess
import time
from pathlib import Path

import pytest
from controller_site import CUSTOMER, SITE, eventually, kill, site, start  # noqa: F401


def customers_on(member):
    return eventually(lambda: member.etcdctl("get", "--prefix", "--keys-only", "perch/state/customer/")).get("count", 0)


def lose_power_between_two_writes(site):
    """etcd saves what it has applied within 100 ms, but notes in its log that this was committed only with the next write.

    A leader writes every 200 ms, so about every other loss of power comes at such a moment. Here nearly each does.
    """
    for controller in site:
        controller.process.send_signal(signal.SIGSTOP)  # not its member
    time.sleep(0.5)
    site.write(site[0])
    time.sleep(0.5)
    kill(*site)


def go_on_from_one_disk(site):
    for controller in site[1:]:
        controller.swap_disk("empty")
    (site[0].data / "sole-survivor").touch()
    start(*site)
    for controller in site:
        site.await_voting(controller)
    site.await_leader()


@pytest.mark.parametrize("attempt", range(3))
def test_a_change_after_the_sole_survivor_step_outlives_the_loss_of_one_controller(site, attempt):
    site.await_leader()
    site.perch("apply", "-f", "-", text=SITE)
    lose_power_between_two_writes(site)
    go_on_from_one_disk(site)

    for number in range(3):
        site.perch("apply", "-f", "-", text=f"customers: [{{name: c-{number}}}]")
    held = [customers_on(member) for member in site]

    kill(*site)
    start(*site[1:])
    site.await_leader()
    stored = [customer["name"] for customer in site.perch("get", "customers", "--json")["customers"]]
    assert (stored, held) == (["c-0", "c-1", "c-2"], [3, 3, 3])


def go_on_after_an_idle_moment(site):
    """The leader writes every 200 ms. Stopping it first only makes sure that the power does not go during a write."""
    site.await_leader()
    site.perch("apply", "-f", "-", text=SITE)
    time.sleep(1)
    for controller in site:
        controller.process.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    kill(*site)
    go_on_from_one_disk(site)
    time.sleep(3)


def stored_keys(controller):
    return {entry["key"] for entry in eventually(lambda: controller.etcdctl("get", "--prefix", "--keys-only", ""))["kvs"]}


def test_every_member_holds_a_change_that_is_acknowledged_afterwards(site):
    go_on_after_an_idle_moment(site)
    site.perch("apply", "-f", "-", text=CUSTOMER.replace("CIRCUIT", "office"))
    time.sleep(2)
    assert stored_keys(site[0]) == stored_keys(site[1]) == stored_keys(site[2])


def test_a_change_that_is_acknowledged_afterwards_survives_the_crash_of_one_controller(site):
    go_on_after_an_idle_moment(site)
    site.perch("--api", site[0].address, "apply", "-f", "-", text=CUSTOMER.replace("CIRCUIT", "office"))
    kill(site[0])
    time.sleep(3)
    eventually(lambda: site.perch("status", "--json", check=False).get("leader"), timeout_s=20)
    assert [customer["name"] for customer in site.perch("get", "customers", "--json")["customers"]] == ["bakery"]


@pytest.mark.parametrize("attempt", range(int(os.environ.get("PERCH_POWER_CUTS", 2))))
def test_the_members_are_equal_whenever_the_power_was_lost(site, attempt):
    """In every other attempt the survivor has first lost its quorum."""
    site.await_leader()
    site.perch("apply", "-f", "-", text=SITE)
    time.sleep(0.5 + random.random())
    if attempt % 2:
        kill(*site[1:])
        time.sleep(2 * random.random())
    kill(*site)
    go_on_from_one_disk(site)
    site.perch("apply", "-f", "-", text=CUSTOMER.replace("CIRCUIT", "office"))

    revision = eventually(lambda: site[0].etcdctl("get", "anything"))["header"]["revision"]
    held = [eventually(lambda: member.etcdctl("get", "--prefix", "", f"--rev={revision}"), 20)["kvs"] for member in site]
    assert held[0] == held[1] == held[2]
    assert [customers_on(member) for member in site] == [1, 1, 1]


def test_a_learner_whose_data_differs_does_not_vote(site):
    """The survivor's database is changed behind its log's back, and it has no snapshot for joiners."""
    site.await_leader()
    time.sleep(1)
    lose_power_between_two_writes(site)
    (database,) = site[0].data.glob("etcd/member/snap/db")
    assert b"acknowledged" in database.read_bytes()
    database.write_bytes(database.read_bytes().replace(b"acknowledged", b"ACKNOWLEDGED"))
    by_hand = subprocess.Popen(["etcd", f"--data-dir={site[0].data}/etcd", "--force-new-cluster", f"--name={site[0].name}",
                                f"--listen-peer-urls=http://{site[0].address}:2380", "--logger=zap", "--log-level=error",
                                *(f"--{kind}-client-urls=http://{site[0].address}:2379" for kind in ("listen", "advertise"))])
    try:
        eventually(lambda: subprocess.run(["etcdctl", f"--endpoints={site[0].address}:2379", "put", "a", "b"]).returncode == 0)
    finally:
        by_hand.terminate()
        by_hand.wait()
    for controller in site[1:]:
        controller.swap_disk("empty")

    start(*site)
    eventually(lambda: any("differs" in controller.standing()["reason"] for controller in site[1:]), 40)
    assert len(site[0].voters()) == 1


@pytest.mark.parametrize("log", ["rebuilt", pytest.param("kept", marks=pytest.mark.xfail(reason="A73", strict=False))])
def test_the_disk_of_a_member_that_was_removed_can_be_the_sole_survivor(site, log):
    removed, other, _ = site
    member, process = removed.member_id(), Path(f"/proc/{removed.etcd_pid()}/status")
    removed.process.send_signal(signal.SIGSTOP)  # or it would join afresh
    eventually(lambda: other.etcdctl("member", "remove", f"{member:x}") or len(other.voters()) == 2)
    eventually(lambda: "zombie" in process.read_text())
    kill(*site)
    for controller in site[1:]:
        controller.swap_disk("empty")
    if log == "rebuilt":
        subprocess.run("mv etcd etcd.kept && etcdctl snapshot restore etcd.kept/member/snap/db --skip-hash-check --data-dir etcd"
                       ' --initial-cluster-token "$(cat /proc/sys/kernel/random/uuid)"',
                       shell=True, cwd=removed.data, check=True)

    (removed.data / "sole-survivor").touch()
    start(*site)
    if log == "kept":
        eventually(lambda: removed.standing()["state"] == "voting" or "etcd ended" in removed.standing()["reason"])
        assert removed.standing()["state"] == "voting"
    site.await_whole()
