"""`perchd export` makes a backup from one controller's disk, and `perch restore` brings the site back from it."""

import hashlib
import json
import os
import random
import signal
import subprocess
import time
from pathlib import Path

import pytest
from controller_site import CUSTOMER, eventually, export, kill, run_as, start

alone = pytest.mark.parametrize("site", [1], indirect=True)


def digests(folder):
    files = (file for file in folder.rglob("*") if file.is_file())
    return {file: (file.stat().st_mtime_ns, hashlib.sha256(file.read_bytes()).digest()) for file in files}


def exported_customers(site, data_dir):
    file = site.folder / "exported"
    export(data_dir, file).check_returncode()
    return [customer["name"] for customer in json.loads(file.read_text()).get("customers", [])]


def lose_power_when_idle(site):
    """The database then has every write, though the log does not say that the last is committed."""
    for controller in site:
        controller.process.send_signal(signal.SIGSTOP)  # not its member
    for _ in range(2):  # a key shows in the file before its transaction is whole, but after the one before it
        site.write(site[0])
        last_key = f"test/{site.writes}".encode()
        eventually(lambda: last_key in (site[0].data / "etcd/member/snap/db").read_bytes())
    kill(*site)


@pytest.mark.parametrize("attempt", range(int(os.environ.get("PERCH_POWER_CUTS", 3))))
def test_no_change_from_before_or_after_a_recovery_is_lost_whenever_the_power_went(site, attempt):
    """In turn: while the site is idle, at a random moment, and after the survivor has lost its quorum."""
    site.add_customers("before")
    site.write(site[0])
    if attempt % 3 == 0:
        lose_power_when_idle(site)
    elif attempt % 3 == 2:
        kill(*site[1:])
    time.sleep(2 * random.random())
    site.recover_from(site[0])
    site.add_customers("later")

    revision = eventually(lambda: site[0].etcdctl("get", "anything"))["header"]["revision"]
    held = [eventually(lambda: each.etcdctl("get", "--prefix", "", f"--rev={revision}"), 20)["kvs"] for each in site]
    assert held[0] == held[1] == held[2]
    kill(*site)
    start(*site[1:])
    assert site.customers() == ["before", "later"]


@alone
def test_it_gives_the_leaders_own_backup_from_a_database_that_is_far_behind_its_log(site):
    site.add_customers("deleted-early", "deleted-late", "kept")
    site.perch("delete", "customer", "deleted-early")
    lose_power_when_idle(site)
    database = site[0].data / "etcd/member/snap/db"
    behind = database.read_bytes()
    start(*site)
    site.add_customers(*(f"c-{number}" for number in range(3000)))
    site.write(site[0])
    assert site[0].etcdctl("del", "--prefix", "test/") and site[0].etcdctl("del", "nothing")
    site.perch("delete", "customer", "deleted-late")
    site.perch("backup", site.folder / "backup")
    lose_power_when_idle(site)
    export(site[0].data, site.folder / "from-database").check_returncode()
    database.write_bytes(behind)
    before = digests(site[0].data)
    from_log = export(site[0].data, site.folder / "from-log")

    assert (from_log.returncode, from_log.stderr) == (0, "")
    assert digests(site[0].data) == before
    assert (site.folder / "from-log").stat().st_mode & 0o777 == 0o600
    documents = [json.loads((site.folder / name).read_text()) for name in ("backup", "from-database", "from-log")]
    assert documents[1] == documents[2]
    for document in documents:  # the audit log has since gained the backup itself
        del document["backup"]["records"], document["backup"]["records_sha256"]
    assert documents[0] == documents[2] and len(documents[0]["customers"]) == 3001


@alone
@pytest.mark.parametrize("source", ["export", "backup"])
def test_a_restore_brings_back_the_history_the_audit_log_and_the_tokens(site, source):
    site.add_customers("untouched")
    first = site.perch("apply", "-f", "-", "--json", text=CUSTOMER.replace("CIRCUIT", "first"))["revision"]
    site.perch("apply", "-f", "-", "-m", "a mistake", text=CUSTOMER.replace("CIRCUIT", "second"))
    baker = site.folder / "baker.yaml"
    site.perch("token", "create", "baker", "--role", "customer", "--customer", "bakery", "--out", baker)
    history, audit = site.perch("history", "--json")["revisions"], site.perch("audit", "--json")["entries"]
    if source == "export":
        site.recover_from(site[0])
    else:
        site.perch("backup", site.folder / "backup")
        site.restore_to_empty_disks(site.folder / "backup")
    kill(*site)
    start(*site)
    site.await_leader()

    assert [each for each in site.perch("history", "--json")["revisions"] if each["action"] != "restore"] == history
    assert site.perch("audit", "--json")["entries"][:len(audit)] == audit
    assert "suspended" in run_as(baker, "whoami").stderr
    site.perch("token", "reinstate", "baker")
    assert run_as(baker, "get", "customer", "bakery").returncode == 0
    site.perch("rollback", str(first))
    assert "first" in site.perch("get", "customer", "bakery")
    assert site.customers() == ["bakery", "untouched"]


def test_the_disk_of_a_member_that_was_removed_brings_the_site_back(site):
    removed, other, _ = site
    site.add_customers("bakery")
    member, process = removed.member_id(), Path(f"/proc/{removed.etcd_pid()}/status")
    site.write(removed)
    removed.process.send_signal(signal.SIGSTOP)  # or it would join afresh
    eventually(lambda: other.etcdctl("member", "remove", f"{member:x}") or len(other.voters()) == 2)
    eventually(lambda: "zombie" in process.read_text())
    site.recover_from(removed)
    assert site.customers() == ["bakery"]


@pytest.mark.parametrize("fault", ["old", "unreadable", "without its record"])
def test_a_disk_that_its_controller_has_given_up_can_still_be_exported(site, fault):
    site.add_customers("bakery")
    eventually(lambda: b"bakery" in (site[0].data / "etcd/member/snap/db").read_bytes())
    site.age_disks([site[0]])
    kill(site[0])
    site[0].swap_disk(fault)
    start(site[0])
    site.await_whole()
    assert exported_customers(site, site[0].data / "set-aside-1") == ["bakery"]


@alone
def test_it_skips_the_writes_that_a_full_etcd_logged_and_refused(site):
    site.add_customers("before")
    command = site[0].etcd_command()
    lose_power_when_idle(site)
    database = site[0].data / "etcd/member/snap/db"
    behind = database.read_bytes()
    with subprocess.Popen([*command, "--quota-backend-bytes=1"], env={}) as cramped:
        try:
            eventually(lambda: not site[0].etcdctl("put", "one", "more")
                       and (site[0].etcdctl("alarm", "list") or {}).get("alarms"))
        finally:
            cramped.terminate()
    with subprocess.Popen(command, env={}) as alarmed:
        try:
            eventually(lambda: site[0].etcdctl("get", "anything"))
            assert not site[0].etcdctl("put", "logged", "and refused")
        finally:
            alarmed.terminate()
    start(*site)
    site.add_customers("later")
    kill(*site)
    database.write_bytes(behind)
    assert exported_customers(site, site[0].data) == ["before", "later"]


@alone
def test_it_names_what_is_wrong_and_overwrites_nothing(site):
    def complaint(data_dir, status=1):
        result = export(data_dir, file)
        assert result.returncode == status
        return result.stderr

    disk, file = site[0].data, site.folder / "exported"
    assert "stop its controller" in complaint(disk)
    kill(*site)
    assert "holds no site's config" in complaint(disk)
    assert "give a controller's data_dir" in complaint(site.folder / "misspelt")
    assert not file.exists() and not (site.folder / "misspelt").exists()

    start(*site)
    site.add_customers("bakery")
    lose_power_when_idle(site)
    (log,) = disk.glob("etcd/member/wal/*.wal")
    log.write_bytes(log.read_bytes().replace(b"bakery", b"BAKERY"))
    assert "later changes may be missing" in complaint(disk, status=0)
    text = file.read_text()
    assert "bakery" in text and "File exists" in complaint(disk) and file.read_text() == text

    database = disk / "etcd/member/snap/db"
    database.write_bytes(database.read_bytes()[:2 * os.sysconf("SC_PAGE_SIZE")])
    assert "is damaged" in complaint(disk)


@alone
def test_a_flipped_bit_in_the_database_gives_no_backup(site):
    site.add_customers("bakery")
    lose_power_when_idle(site)
    database, file = site[0].data / "etcd/member/snap/db", site.folder / "exported"
    database.write_bytes(database.read_bytes().replace(b"bakery", b"cakery"))
    result = export(site[0].data, file)
    assert result.returncode == 1 and "is damaged" in result.stderr and not file.exists()


@alone
def test_a_backup_whose_records_are_damaged_is_refused(site):
    file = site.folder / "backup"
    site.add_customers("bakery")
    site.perch("backup", file)
    backup = json.loads(file.read_text())
    backup["backup"]["records"] = backup["backup"]["records"].swapcase()
    file.write_text(json.dumps(backup))
    result = run_as(site.keys / "admin.yaml", "restore", file, "--replace")
    assert result.returncode == 2 and "backup.records: is damaged" in result.stderr


@alone
@pytest.mark.parametrize("confirmed", [False, True])
def test_a_restore_to_an_empty_site_lasts_only_if_it_is_confirmed(site, confirmed):
    site.add_customers("bakery")
    site.add_customers("dairy")
    site.perch("backup", site.folder / "backup")
    site.start_on_empty_disks()
    site.await_leader()
    site.perch("restore", site.folder / "backup", "--confirm-within", "3600" if confirmed else "1")
    if not confirmed:
        eventually(lambda: site.customers() == [])
    for revision in "1", "2":
        assert "has not been confirmed" in run_as(site.keys / "admin.yaml", "rollback", revision).stderr
    if confirmed:
        site.perch("confirm")
        site.perch("rollback", "1")
        assert site.customers() == ["bakery"]


@alone
def test_a_rollback_past_the_restore_of_an_edited_backup_gives_that_revision_or_is_refused(site):
    site.add_customers("untouched")
    revision = site.perch("apply", "-f", "-", "--json", text=CUSTOMER.replace("CIRCUIT", "original"))["revision"]
    backup = site.folder / "backup"
    site.perch("backup", backup)
    backup.write_text(backup.read_text().replace('"original"', '"edited"'))
    site.restore_to_empty_disks(backup)
    is_refused = run_as(site.keys / "admin.yaml", "rollback", str(revision)).returncode != 0
    assert is_refused or "original" in site.perch("get", "customer", "bakery"), "the edit has outlasted the rollback"
