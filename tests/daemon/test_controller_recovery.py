"""What an operator does about lost controllers, while a real host and I/O node keep running."""

import ipaddress
import json
import os
import signal
import subprocess

import pytest
from controller_site import PERCHD, SITE, Controller, address_of, eventually, kill, site, start, stays_out  # noqa: F401


def test_changes_take_effect_after_a_sole_survivor_that_lagged(site):
    site.serve_customer()
    kill(site[2])
    lost = [site.name_circuit(f"lost-{number}") for number in range(3)]
    kill(*site)
    for controller in site[:2]:
        controller.swap_disk("empty")

    (site[2].data / "sole-survivor").touch()
    start(*site)
    site.await_leader()
    assert site.name_circuit("later") > max(lost)


def test_a_rollback_finds_the_latest_revision_after_a_sole_survivor(site):
    site.serve_customer()
    site.name_circuit("second")
    kill(*site)
    for controller in site[:2]:
        controller.swap_disk("empty")

    (site[2].data / "sole-survivor").touch()
    start(*site)
    site.await_leader()
    eventually(lambda: "nothing was stored" in site.perch("rollback", "--check", check=False))


def test_a_disk_from_before_a_sole_survivor_puts_no_good_one_out(site):
    survivor, emptied, dark = site
    kill(survivor)
    behind = json.loads((survivor.data / "record.json").read_text())["progress"]
    eventually(lambda: emptied.etcdctl("put", "lost", "") and dark.standing()["record"]["remembered"].get(emptied.name, 0) > behind + 150)
    kill(emptied, dark)
    emptied.swap_disk("empty")
    (survivor.data / "sole-survivor").touch()
    start(survivor, emptied)
    site.await_voting(emptied)
    site.writes = eventually(lambda: survivor.etcdctl("get", "--prefix", "test/")).get("count", 0)  # its disk may have lacked the last
    site.write(survivor)

    kill(emptied)
    start(dark)
    eventually(lambda: dark.standing()["state"] != "down")
    start(emptied)
    site.await_whole()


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


def test_a_sole_survivor_goes_on_with_two_new_machines_at_other_addresses(site):
    site.serve_customer()
    eventually(lambda: site[2].etcdctl("put", "caught-up", ""))
    kill(*site)
    for index in range(2):
        new = Controller(index, site.folder)
        new.address = address_of(6 + index)
        site.perch("replace-controller", site.keys, f"{new.name}={new.address}", "--unchecked")
        site[index].swap_disk("empty")
        site[index] = new

    (site[2].data / "sole-survivor").touch()
    start(*site)
    site.await_whole()
    site.await_leader()
    site.name_circuit("later")


@pytest.mark.parametrize("machine", ["its successor", "another controller"])
def test_a_sole_survivors_disk_may_be_put_into_another_machine(site, machine):
    site.write(site[0])
    eventually(lambda: site[0].etcdctl("put", "later", "may be lost"))
    kill(*site)
    for controller in site[1:]:
        controller.swap_disk("empty")
    if machine == "its successor":
        survivor = site[0]
        survivor.address = address_of(6)
        site.perch("replace-controller", site.keys, f"{survivor.name}={survivor.address}", "--unchecked")
    else:
        survivor = site[1]
        site[0].data.rename(survivor.data)

    (survivor.data / "sole-survivor").touch()
    start(*site)
    site.await_whole()
    site.await_leader()


@pytest.mark.parametrize("address", ["unused", "passed_on"])
def test_a_sole_survivor_finds_the_successor_of_a_controller_that_had_moved_before(site, address):
    survivor, new = site[2], Controller(0, site.folder)
    kill(*site)
    record = survivor.data / "record.json"
    earlier = int(ipaddress.IPv4Address(address_of(4) if address == "unused" else survivor.address))
    record.write_text(json.dumps({**json.loads(record.read_text()), "moved": {new.name: earlier}}))
    new.address = address_of(6)
    site.perch("replace-controller", site.keys, f"{new.name}={new.address}", "--unchecked")
    site[0].swap_disk("empty")
    site[0] = new

    (survivor.data / "sole-survivor").touch()
    start(survivor, new)
    site.await_leader()


def test_a_controller_with_new_files_finds_one_that_has_moved_again_since_its_record(site):
    old, other = site[0], site[1]
    kill(old)
    replace(site, old, address_of(7))
    site.await_whole()
    kill(*site)
    record = other.data / "record.json"
    earlier = int(ipaddress.IPv4Address(address_of(4)))
    record.write_text(json.dumps({**json.loads(record.read_text()), "moved": {old.name: earlier}}))
    start(*site[:2])
    site.await_whole(site[:2])


def test_a_sole_survivor_does_not_count_a_replaced_machine(site):
    give_each_machine_its_own_files(site)
    old, survivor = site[1], site[2]
    kill(old)
    replace(site, old, address_of(7))
    eventually(lambda: old.name in survivor.standing()["record"]["moved"])  # it is given no new files
    kill(*site)
    old.swap_disk("empty")
    (survivor.data / "sole-survivor").touch()
    start(old)
    try:
        eventually(lambda: old.standing()["state"] == "waiting")
        start(survivor)
        stays_out(survivor, "2 controllers must answer, and 1 do")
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
