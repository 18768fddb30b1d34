"""What an operator does about lost controllers, while a real host and I/O node keep running."""

import ipaddress
import json
import os
import signal
import subprocess

import pytest
from controller_site import PERCHD, SITE, Controller, address_of, eventually, kill, site, start, stays_out  # noqa: F401


def test_changes_take_effect_after_a_recovery_from_a_disk_that_lagged(site):
    site.serve_customer()
    site.write(site[2])
    kill(site[2])
    lost = [site.name_circuit(f"lost-{number}") for number in range(3)]
    site.recover_from(site[2])
    assert site.name_circuit("later") > max(lost)


def test_a_rollback_finds_the_latest_revision_after_a_recovery(site):
    site.serve_customer()
    site.name_circuit("second")
    site.recover_from(site[2])
    eventually(lambda: "nothing was stored" in site.perch("rollback", "--check", check=False))


def test_a_disk_from_before_a_recovery_puts_no_good_one_out(site):
    survivor, other, dark = site
    site.add_customers("bakery")
    site.write(survivor)
    eventually(lambda: other.etcdctl("put", "lost", "") and dark.standing()["record"]["remembered"].get(other.name, 0) > 200)
    dark.copy_disk()
    site.recover_from(survivor)
    site.write(survivor)

    member = other.member_id()
    kill(other, dark)
    dark.swap_disk("old")
    start(dark)
    eventually(lambda: dark.standing()["state"] != "down")
    start(other)
    site.await_whole([survivor, other])
    assert other.member_id() == member
    eventually(lambda: "of another cluster" in dark.standing()["reason"])

    kill(dark)
    dark.swap_disk("empty")
    start(dark)
    site.await_whole()
    assert site.customers() == ["bakery"]


def test_changes_take_effect_after_a_restore_to_empty_disks(site):
    site.serve_customer()
    site.perch("backup", site.folder / "backup")
    lost = [site.name_circuit(f"lost-{number}") for number in range(3)]
    before = site.perch("get", "customer", "bakery", "--json")
    kill(*site)
    for controller in site:
        controller.swap_disk("empty")

    start(*site)
    eventually(lambda: "perch restore" in site.perch("status", check=False))
    assert site.perch("restore", site.folder / "backup", "--wait", "--timeout=60", "--json")["revision"] > max(lost)
    assert "first" in site.perch("show", "circuits", "bakery")
    site.name_circuit("later")
    after = site.perch("get", "customer", "bakery", "--json")
    assert (after["id"], after["epoch"]) == (before["id"], before["epoch"]), "its sandbox was never restarted"


def replace(site, old, address):
    """By one command, whose --run asks this process to start the new machine."""
    new = Controller(site.index(old), site.folder)
    new.address, new.data = address, site.folder / "new-disk"
    request = site.folder / "request"
    command = subprocess.Popen([PERCHD.with_name("perch"), "replace-controller", site.keys, f"{old.name}={address}",
                                "--timeout=90", "--run", f"echo {{node}} {{address}} > {request}"])
    eventually(lambda: request.exists() and request.read_text().split() == [old.name, address])
    new.file.write_text(new.file.read_text().replace(str(old.data), str(new.data)))
    site[site.index(old)] = new
    start(new)
    assert command.wait() == 0
    return new


def give_each_machine_its_own_files(site):
    """So that the command's changes to the site's folder do not reach them."""
    kill(*site)
    for node in [*site, *site.nodes]:
        subprocess.run(["cp", "-a", node.keys, site.folder / f"etc-{node.name}"], check=True)
        node.keys = site.folder / f"etc-{node.name}"
        node.file = node.keys / "node.yaml"
    start(*site)
    site.await_whole()


@pytest.mark.parametrize("address", ["same", "new"])
def test_one_command_replaces_a_controller_and_no_other_node_is_touched(site, address):
    give_each_machine_its_own_files(site)
    site.serve_customer()
    old = site[0]
    kill(old)
    new = replace(site, old, old.address if address == "same" else address_of(7))
    site.await_whole()

    for other in site[1:]:  # not their etcd members
        os.kill(other.process.pid, signal.SIGSTOP)
    os.environ["PERCH_API"] = new.address
    try:
        eventually(lambda: site.await_leader() == new.name)
        site.name_circuit("later")
    finally:
        del os.environ["PERCH_API"]
    for other in site[1:]:
        os.kill(other.process.pid, signal.SIGCONT)

    # A host that starts with the old node.yaml is told by the followers where the leader is.
    kill(*site.nodes)
    start(*site.nodes)
    site.name_circuit("after-a-restart")

    # After a loss of power, a controller with the old node.yaml finds the new machine.
    kill(*site)
    start(*site[:2])
    site.await_whole(site[:2])


def test_a_replaced_machine_that_comes_back_stays_out(site):
    give_each_machine_its_own_files(site)
    old = site[1]
    kill(old)
    replace(site, old, address_of(7))
    start(old)
    try:
        stays_out(old, f"has been replaced, and is now at {address_of(7)}")
        site.await_whole()
    finally:
        kill(old)


@pytest.mark.parametrize("which, complaint", [("controller-0", "switch it off first"), ("controller-9", "controller-9"),
                                              ("controller-2=nowhere", "is not NAME=ADDRESS"),
                                              ("controller-2=IO", "has io-0 at")])
def test_a_replacement_that_is_refused_changes_no_file(site, which, complaint):
    def files():
        return {file: file.read_bytes() for file in site.keys.rglob("*") if file.is_file()}

    kill(site[2])
    site.await_leader()
    before = files()
    result = subprocess.run([PERCHD.with_name("perch"), "replace-controller", site.keys, which.replace("IO", site.nodes[1].address)],
                            capture_output=True, text=True)
    assert result.returncode != 0 and complaint in result.stderr
    assert files() == before


def test_a_replacement_goes_by_no_other_sites_word(site):
    other, perch = site.folder / "other", PERCHD.with_name("perch")
    subprocess.run([perch, "init", other, "--site", "test", *(f"--controller={each.name}={each.address}" for each in site)], check=True)
    key = (other / site[2].name / "node.pem").read_bytes()
    kill(site[2])
    site.await_leader()
    result = subprocess.run([perch, "--config", site.keys / "admin.yaml", "replace-controller", other, site[2].name], capture_output=True, text=True)
    assert result.returncode == 2 and "is not the folder of" in result.stderr
    assert (other / site[2].name / "node.pem").read_bytes() == key


def test_a_recovery_goes_on_with_two_new_machines_at_other_addresses(site):
    site.serve_customer()
    eventually(lambda: site[2].etcdctl("put", "caught-up", ""))
    kill(*site)
    for index in range(2):
        new = Controller(index, site.folder)
        new.address = address_of(6 + index)
        site.perch("replace-controller", site.keys, f"{new.name}={new.address}", "--unchecked")
        site[index] = new

    site.recover_from(site[2])
    site.name_circuit("later")


def test_a_disk_may_be_exported_in_another_machine(site):
    site.add_customers("bakery")
    site.write(site[0])
    kill(*site)
    site[1].swap_disk("empty")
    site[0].data.rename(site[1].data)
    site[0].address = address_of(6)
    site.perch("replace-controller", site.keys, f"{site[0].name}={site[0].address}", "--unchecked")
    site.recover_from(site[1])
    assert site.customers() == ["bakery"]


@pytest.mark.parametrize("address", ["unused", "passed_on"])
def test_a_controller_with_new_files_finds_one_that_has_moved_again_since_its_record(site, address):
    old, other = site[0], site[1]
    kill(old)
    replace(site, old, address_of(7))
    site.await_whole()
    kill(*site)
    record = other.data / "record.json"
    earlier = int(ipaddress.IPv4Address(address_of(4) if address == "unused" else other.address))
    record.write_text(json.dumps({**json.loads(record.read_text()), "moved": {old.name: earlier}}))
    start(*site[:2])
    site.await_whole(site[:2])


def test_a_recovery_does_not_count_a_replaced_machine(site):
    """The founder has the revocation list, but an old node.yaml."""
    give_each_machine_its_own_files(site)
    founder, old, other = site
    kill(old)
    replace(site, old, address_of(7))
    kill(*site)
    (founder.keys / "revoked.pem").write_text((site.keys / "revoked.pem").read_text())
    for controller in (founder, old, other):
        controller.swap_disk("empty")
    start(old, other)
    try:
        eventually(lambda: old.standing()["state"] == other.standing()["state"] == "waiting")
        start(founder)
        stays_out(founder, "needs all 3 controllers, and 2 answer")
    finally:
        kill(old)


@pytest.mark.parametrize("site", [1], indirect=True)
def test_an_empty_site_takes_another_sites_backup_only_if_it_is_named(site):
    backup = site.folder / "backup"
    site.await_leader()
    site.perch("apply", "-f", "-", text=SITE.replace("name: test", "name: elsewhere"))
    site.perch("backup", backup)
    site.perch("restore", backup, "--check")
    kill(*site)
    site[0].swap_disk("empty")
    start(*site)
    site.await_leader()

    result = subprocess.run([PERCHD.with_name("perch"), "--config", site.keys / "admin.yaml", "restore", backup], capture_output=True, text=True)
    assert result.returncode == 2 and "is a backup of site elsewhere" in result.stderr
    site.perch("--site", "test", "restore", backup)
