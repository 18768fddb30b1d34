"""All that an earlier release stored opens whole: node files, keys, etcd's disks and a backup.

old_site/make.sh makes an archive. Never remake one with a later release. Its keys guard nothing.
"""

import contextlib
import json
import re
import shutil
import socket
import subprocess
import tarfile
from pathlib import Path

import pytest
import yaml
from controller_site import PERCHD, Site, eventually, export, start

ARCHIVES = sorted(Path(__file__).with_name("old_site").glob("*.tar.xz"))
CERTIFICATE = re.compile("-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----\n", re.S)


def sign_again(file, *signer):
    """With today's dates, and the same key, names and extensions, so that the archive never expires."""
    x509 = ["openssl", "x509", "-copy_extensions", "copyall"]
    request = subprocess.check_output([*x509, "-x509toreq", "-in", file, "-signkey", file], text=True)
    text = subprocess.check_output([*x509, "-req", "-days", "365", *signer], input=request, text=True)
    file.write_text(CERTIFICATE.sub(text, file.read_text()))
    return text


def renew_certificates(keys, context_files):
    authority = keys / "authority.pem"
    ca = sign_again(authority, "-signkey", authority)
    for file in keys.glob("*/node.pem"):
        sign_again(file, "-CA", authority)
        file.with_name("ca.pem").write_text(ca)
    for file in context_files:
        context = yaml.safe_load(file.read_text())
        context["sites"][0]["ca"] = ca
        file.write_text(yaml.safe_dump(context))


def claim_addresses():
    """The archive fixes them, so tests that run at once take turns."""
    with contextlib.suppress(OSError):
        return socket.create_server(("127.127.0.1", 7399))


@pytest.fixture(params=ARCHIVES, ids=lambda archive: archive.name.split(".")[0])
def old(request, tmp_path):
    with eventually(claim_addresses, 300), Site(3, tmp_path) as site:
        shutil.rmtree(site.keys)
        with tarfile.open(request.param) as archive:
            archive.extractall(tmp_path)
        renew_certificates(site.keys, [site.keys / "admin.yaml", *tmp_path.glob("*.yaml")])
        for node in [*site, *site.nodes]:
            node.address = yaml.safe_load(node.file.read_text())["address"]
            node.add_settings(f"data_dir: {node.data}")
        yield site


def only_keys_of(old, new):
    """A later release may say more."""
    if isinstance(old, dict) and isinstance(new, dict):
        return {key: only_keys_of(old[key], new[key]) for key in old.keys() & new.keys()}
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        return list(map(only_keys_of, old, new))
    return new


def assert_as_before(site, name, *command):
    before = json.loads((site.folder / f"{name}.json").read_text())
    before.pop("based_on", None)
    assert only_keys_of(before, site.perch(*command, "--json")) == before


def assert_same_secrets_and_ids(site):
    site.perch("backup", site.folder / "new-backup")
    before, after = (json.loads((site.folder / name).read_text()) for name in ("backup", "new-backup"))
    assert only_keys_of(before["customers"], after["customers"]) == before["customers"]
    for key in ("ids", "own_targets", "revoked_tokens"):
        assert after["backup"].get(key) == before["backup"].get(key)


def test_the_site_goes_on_from_its_disks(old):
    def may_read(token):
        command = [PERCHD.with_name("perch"), "--config", old.folder / f"{token}.yaml", "get", "customer", "bakery"]
        return subprocess.run(command, capture_output=True).returncode == 0

    members = [json.loads((controller.data / "record.json").read_text())["member"] for controller in old]
    start(*old, *old.nodes)
    old.await_whole()
    old.await_leader()
    assert [controller.member_id() for controller in old] == members
    assert_as_before(old, "audit", "audit")
    assert_as_before(old, "config", "get", "config")
    assert_as_before(old, "history", "history")
    assert_as_before(old, "tokens", "token", "list")
    assert_same_secrets_and_ids(old)
    assert [may_read(token) for token in ("noc", "baker", "leaked")] == [True, True, False]

    old.perch("rollback", "--wait", "--timeout=60")
    assert_as_before(old, "before-last-change", "get", "config")
    assert "shop" in old.perch("show", "circuits", "bakery")


def test_each_of_its_disks_is_exported_whole(old):
    before = json.loads((old.folder / "backup").read_text())["customers"]
    for controller in old:
        file = old.folder / f"{controller.name}.backup"
        result = export(controller.data, file)
        assert (result.returncode, result.stderr) == (0, "")
        assert only_keys_of(before, json.loads(file.read_text())["customers"]) == before


def test_its_backup_is_restored_to_empty_disks(old):
    for controller in old:
        controller.swap_disk("empty")
    start(*old)
    old.await_leader()
    old.perch("restore", old.folder / "backup")
    assert_as_before(old, "config", "get", "config")
    assert_same_secrets_and_ids(old)


def test_a_backup_without_the_keys_that_d166386_lacked_is_restored(old):
    document = json.loads((old.folder / "backup").read_text())
    document["backup"] = {key: document["backup"][key] for key in ("last_id", "own_targets", "ids")}
    (old.folder / "backup").write_text(json.dumps(document))
    test_its_backup_is_restored_to_empty_disks(old)
