"""Who was turned away, as `perch audit` tells it."""

import time

import pytest
from api_requests import Api, new_token
from perch_site import Site

pytestmark = pytest.mark.long


def denials(site):
    return [entry for entry in site.json("audit")["entries"] if entry["status"] in (401, 403)]


def recorded_tries_for_a_backup(world, beside_a_stale_client):
    """A revoked admin token asks once a second. Another client repeats its own wrong token ten times a second."""
    site = Site(world, hosts=1, io_nodes=1)
    former_admin = Api(site, new_token(site, "former-admin", "admin"))
    site.perch("token revoke former-admin")
    if beside_a_stale_client:
        url = f"https://{site.addresses['controller-0']}:7480/v1/events?after=[1-400]"
        world.machine("dashboard").start(
            "curl",
            f"curl -s --noproxy '*' --rate 10/s --cacert ../site/host-0/ca.pem -H 'Authorization: Bearer stale' '{url}'"
        )
        time.sleep(12)
    for _ in range(10):
        assert former_admin.get("/v1/backup")[0] == 401
        time.sleep(1)
    return sum("/v1/backup" in entry["request"] for entry in denials(site))


def test_another_clients_wrong_token_hides_no_denial(world):
    assert recorded_tries_for_a_backup(world, beside_a_stale_client=True) == 10


def test_control_with_no_other_client(world):
    assert recorded_tries_for_a_backup(world, beside_a_stale_client=False) == 10


def test_a_revoked_token_is_named(world):
    site = Site(world, hosts=1, io_nodes=1)
    former_admin = Api(site, new_token(site, "former-admin", "admin"))
    site.perch("token revoke former-admin")
    assert former_admin.get("/v1/backup")[0] == 401
    assert "former-admin" in str(denials(site))
