"""A provisioner's token tries guesses of a border peer's password, which reads show it only as `<redacted>`."""

import json

from api_requests import SITE, new_token, run_perch
from perch_site import Site


def site_with(password):
    core = SITE["core"] | {"gateways": ["100.64.0.1"], "remote_subnets": ["10.255.0.0/24"]}
    return {"site": SITE | {"reflectors": [], "core": core,
                            "borders": {"peers": [{"address": "10.255.0.1", "md5_password": password}]}}}


def tries(world, options):
    """The exit status for a wrong guess and for the right one, and the denials that the audit log then has."""
    site = Site(world, hosts=2, io_nodes=1)
    site.perch("apply -f -", stdin=json.dumps(site_with("winter")))
    new_token(site, "orders", "provisioner")
    wrong, right = (run_perch(site, f"apply -f - {options}", json.dumps(site_with(guess)), "orders.yaml").returncode
                    for guess in ("summer", "winter"))
    return wrong, right, sum(entry["status"] == 403 for entry in site.json("audit")["entries"])


def test_a_dry_run_confirms_no_guess_unseen(world):
    wrong, right, denials = tries(world, "--check")
    assert wrong == right or denials > 0


def test_control_without_a_dry_run(world):
    wrong, right, denials = tries(world, "")
    assert wrong == right or denials > 0
