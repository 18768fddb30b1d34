"""A token is revoked at a leader that has just been cut off from the other controllers."""

from contextlib import nullcontext

from api_requests import Api, admin_token, log_of, new_token
from partitions import ControllersApart
from world import eventually


def revoke(world, cuts):
    site = ControllersApart(world, hosts=1, io_nodes=1, controllers=3)
    site.wait_until_all_vote()
    token = new_token(site, "contractor", "operator")
    leader = site.json("status")["leader"]
    other = next(name for name in site.names("controller") if name != leader)
    admin = Api(site, admin_token(site), leader)
    ticket = admin.ticket()
    with site.cut_from_other_controllers(leader) if cuts else nullcontext():
        admin.ask("DELETE", f"/v1/tokens/contractor?ticket={ticket}")
        eventually(lambda: Api(site, admin_token(site), other).get("/v1/tokens")[0] == 200)

    def audit_lines():
        return [line for name in site.names("controller") for line in log_of(site, name).splitlines()
                if "event=audit" in line and "DELETE /v1/tokens/contractor" in line]

    # By the time that the first leader answers again, it has logged all that it will of this request.
    eventually(lambda: Api(site, admin_token(site), leader).get("/v1/tokens")[0] == 200)
    is_revoked = eventually(lambda: {200: "no", 401: "yes"}[Api(site, token, other).get("/v1/whoami")[0]])
    if is_revoked == "yes":
        eventually(lambda: "status=200" in "".join(audit_lines()[-1:]))
    else:
        assert cuts and not any("status=200" in line for line in audit_lines()), audit_lines()


def test_the_log_has_no_success_for_a_revocation_that_was_never_stored(world):
    revoke(world, cuts=True)


def test_control_with_no_cut(world):
    revoke(world, cuts=False)
