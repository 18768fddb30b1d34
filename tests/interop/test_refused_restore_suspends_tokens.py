"""A site was built afresh by `perch apply`. A backup of the one before it is then offered, and refused as invalid."""

import time

from loopback_site import Site


def token_works_after_a_refused_restore(tmp_path, *options):
    with Site(tmp_path) as site:
        for number in range(5):
            site.apply({"site": site.config(), "customers": [{"name": f"old{number}"}]})
        backup = site.backup()
        site.start_on_empty_disks()
        site.number = 2
        site.apply({"site": site.config(), "customers": [{"name": "new"}]})
        portal = site.new_context("portal", "provisioner")
        site.perch("get", "customer", "new", context=portal)

        refusal = site.run("restore", backup, "--replace", *options)
        assert refusal.returncode == 2 and refusal.stderr.startswith("perch: invalid:"), refusal
        time.sleep(3)
        site.await_leader()
        answer = site.run("get", "customer", "new", context=portal)
        print(refusal.stderr, answer.stderr)
        return answer.returncode == 0


def test_an_invalid_restore_changes_nothing(tmp_path):
    assert token_works_after_a_refused_restore(tmp_path)


def test_control_nor_does_its_check(tmp_path):
    assert token_works_after_a_refused_restore(tmp_path, "--check")
