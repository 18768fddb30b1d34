"""The token of `perch init` opens a new site, and stays revoked whatever happens to the controllers' disks."""

import re

import pytest
from controller_site import Site, eventually, export, kill, run_as, start


def revoke_first_token(site):
    """Returns the context file of its successor."""
    successor = site.folder / "successor.yaml"
    site.await_leader()
    site.perch("token", "create", "successor", "--role", "admin", "--out", successor)
    run_as(successor, "token", "revoke", "admin").check_returncode()
    return successor


def minted_context(site):
    """The first token must be refused from the start, with directions to the one that the site has made."""
    def directions():
        result = run_as(site.keys / "admin.yaml", "whoami")
        assert result.returncode != 0, "the revoked token is an admin's again"
        return re.search(r"admin.yaml in the data_dir of ([\w-]+)", result.stderr)

    return site.folder / eventually(directions)[1] / "admin.yaml"


@pytest.mark.parametrize("kept", [(0, 1, 2), (0,), (2,)], ids=["all", "founder", "follower"])
def test_it_stays_revoked_on_empty_disks_with_nothing_left_running(site, kept):
    """The backup is older than the revocation. Controllers not `kept` are installed anew from init's folder."""
    site.add_customers("bakery")
    site.perch("backup", site.folder / "backup")
    revoke_first_token(site)
    if len(kept) < len(site):
        eventually(lambda: all((each.keys / "revoked-tokens").exists() and (each.keys / "revoked-tokens").read_text()
                               for each in site))
    kill(*site)
    for index, controller in enumerate(site):
        controller.swap_disk("empty")
        if index not in kept:
            (controller.keys / "revoked-tokens").unlink()
    start(*site)

    minted = minted_context(site)
    assert minted.stat().st_mode & 0o777 == 0o600
    run_as(minted, "restore", site.folder / "backup").check_returncode()
    assert "bakery" in run_as(minted, "get", "customers").stdout
    assert minted_context(site) == minted


def test_it_stays_revoked_after_a_recovery_from_a_disk_that_missed_the_revocation(site):
    """The host and the I/O node keep running."""
    site.serve_customer()
    site.write(site[2])
    kill(site[2])
    revoke_first_token(site)
    export(site[2].data, site.folder / "exported").check_returncode()
    site.start_on_empty_disks()
    run_as(minted_context(site), "restore", site.folder / "exported").check_returncode()
    assert "may have been revoked" in run_as(site.keys / "admin.yaml", "token", "list").stderr


@pytest.mark.parametrize("site", [1], indirect=True)
def test_where_only_the_backup_remembers_the_restore_ends_it_and_what_it_has_made(site):
    site.add_customers("bakery")
    run_as(revoke_first_token(site), "backup", site.folder / "backup").check_returncode()
    (site[0].keys / "revoked-tokens").unlink(missing_ok=True)
    site.start_on_empty_disks()
    site.await_leader()
    site.perch("token", "create", "meanwhile", "--role", "admin", "--out", site.folder / "meanwhile.yaml")

    site.perch("restore", site.folder / "backup")
    assert "suspended" in run_as(site.folder / "meanwhile.yaml", "whoami").stderr
    run_as(minted_context(site), "token", "reinstate", "successor").check_returncode()
    assert run_as(site.folder / "successor.yaml", "whoami").returncode == 0


@pytest.mark.parametrize("site", [1], indirect=True)
def test_it_stays_revoked_on_new_controllers_beside_nodes_that_have_restarted(site):
    site.serve_customer()
    notes = site.nodes[0].keys / "node.notes"
    before = eventually(lambda: notes.exists() and notes.read_text())
    revoke_first_token(site)
    eventually(lambda: notes.read_text() != before)
    kill(*site, *site.nodes)
    (site[0].keys / "revoked-tokens").unlink(missing_ok=True)
    start(*site.nodes)
    site.start_on_empty_disks()
    minted_context(site)


def test_a_site_whose_files_name_no_token_mints_one_and_admits_no_other(tmp_path):
    with Site(1, tmp_path) as site:
        site[0].file.write_text(re.sub("admin_token_sha256: .*\n", "", site[0].file.read_text()))
        start(*site)
        assert "admin@controller-0" in run_as(minted_context(site), "whoami").stdout
