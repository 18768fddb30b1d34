"""`perch` over three real sites, from the fleet file that `perch-lab up` wrote."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from perch_program import Perch

sys.path.append(str(Path(__file__).parents[1] / "web"))
from running_site import eventually, running_fleet

pytestmark = pytest.mark.alone  # its 18 nodes have one share of the cores, and a site that is short of CPU is not healthy

SITES = ["site-0", "site-1", "site-2"]


@pytest.fixture(scope="module")
def fleet():
    with running_fleet("tests/cli/three-sites.yaml") as fleet:
        for site in fleet.sites:
            site("POST", "/v1/apply", {"site": site("GET", "/v1/site")["config"] | {"own_rds": ["64500:*"]}})
        yield fleet


@pytest.fixture
def perch(fleet):
    perch = Perch(fleet.file)
    perch.environment["PERCH_PATIENCE"] = "60"  # a busy machine must not look like a silent site

    def is_expected(problem):
        """The lab's reflectors and gateways do not know the customers that these tests add."""
        return problem["kind"] in ("reflector_down", "gateways_down") and not any(name.startswith("branch-") for name in problem["customers"])

    def is_well():
        status = perch.json("status", exits=None)
        return not status["collisions"] and not status["unreachable"] and all(is_expected(each) for site in status["sites"] for each in site["problems"])

    eventually(is_well)
    return perch


@pytest.fixture
def write(tmp_path):
    def write(*customers, **more):
        file = tmp_path / f"{len(list(tmp_path.iterdir()))}.yaml"
        file.write_text(json.dumps({"customers": customers, **more}))
        return file
    return write


def customer(name, vni, **more):
    return {"name": name, "circuits": [{"name": "shop", "vni": vni, "switches": ["127.0.0.1"], "addresses": ["198.18.7.1/30"]}], **more}


def vpn(target):
    return {"import_targets": [target], "export_targets": [target]}


def names(rows):
    return [f"{row['site']}/{row['name']}" for row in rows]


def test_status_and_listings_cover_every_site(perch):
    status = perch.json("status")
    assert [site["site"] for site in status["sites"]] == SITES and status["totals"]["hosts"] == {"ready": 9, "desired": 9}
    assert perch("status").stdout.startswith("Fleet: healthy; 3 of 3 sites")
    assert len(perch.json("nodes")["nodes"]) == 18 and "\nsite-2/host-1 " in perch("nodes").stdout
    assert names(perch.json("find", "branch-1")["customers"]) == [f"{site}/branch-1" for site in SITES]
    assert "no customer matches" in perch("find", "nobody", exits=1).stderr
    assert {row["site"] for row in perch.json("--site", "site-0,site-2", "get", "customers")["customers"]} == {"site-0", "site-2"}
    assert [row["role"] for row in perch.json("whoami")["sites"]] == ["admin"] * 3

    events = perch.json("events")["events"]
    ages = [event["age_s"] for event in events]
    assert {event["site"] for event in events} == set(SITES) and ages == sorted(ages, reverse=True)
    assert "for one site" in perch("history", exits=2).stderr


def test_a_name_is_found_in_whatever_site_it_is(perch, write):
    assert "say with --site" in perch("apply", "-f", write(customer("bakery", 900001)), exits=2).stderr
    perch("--site", "site-1", "apply", "-f", write(customer("bakery", 900001)), "--wait")
    changed = perch.json("apply", "-f", write(customer("bakery", 900002)), "--wait")
    assert list(changed["sites"]) == ["site-1"] and changed["sites"]["site-1"]["changed"] == ["bakery"]
    assert names(perch.json("find", "900002")["customers"]) == ["site-1/bakery"]
    assert "900002" in perch("show", "circuits", "bakery").stdout
    assert "cannot leave site-1" in perch("move", "bakery", "--to", "site-0/host-1", exits=2).stderr

    assert "as in site-0/branch-0" in perch("delete", "customer", "branch-0", exits=2).stderr
    assert len(perch.json("show", "peers", "site-2/branch-0")["peers"]) == 4
    assert "no site has" in perch("show", "peers", "nobody", exits=1).stderr
    assert "has no site site-9" in perch("show", "peers", "site-9/branch-0", exits=2).stderr
    assert perch("delete", "customer", "bakery").stdout == "site-1: customer bakery deleted\n"
    assert perch("delete", "customer", "bakery").stdout == "customer bakery does not exist\n"


def test_a_drain_touches_only_the_nodes_that_it_names_and_can_be_followed(perch):
    assert "say which" in perch("drain", "host-1", exits=2).stderr
    with subprocess.Popen(perch.command("events", "--follow", "--json"), env=perch.environment, stdout=subprocess.PIPE) as follower:
        try:
            drains = perch.json("drain", "site-2/host-1", "site-0/host-2")["drains"]
            assert [(drain["site"], drain["node"], drain["state"]) for drain in drains] == [("site-0", "host-2", "done"), ("site-2", "host-1", "done")]
            drained = (event["site"] for event in map(json.loads, follower.stdout) if event["kind"] == "drained")
            assert {next(drained), next(drained)} == {"site-0", "site-2"}
        finally:
            follower.terminate()
    assert names(node for node in perch.json("nodes")["nodes"] if "drain" in node) == ["site-0/host-2", "site-2/host-1"]
    assert perch.json("get", "customers", "--node", "site-2/host-1")["customers"] == []
    assert "site-2/host-1 may take customers again" in perch("undrain", "site-2/host-1", "site-0/host-2").stdout


def test_the_advice_to_wait_again_repeats_unprotected(perch):
    hosts = [f"site-1/host-{i}" for i in range(3)]  # so it cannot end
    said = perch("drain", *hosts, "--unprotected", "--timeout", "0.001", exits=1).stderr
    perch("undrain", *hosts)
    assert " --unprotected` waits again" in said


def test_what_controllers_hand_out_never_collides(perch, write, fleet):
    for site in SITES:
        perch("--site", site, "apply", "-f", write(*[customer(f"own-{i}", 910000 + i) for i in range(5)]))
    given = [row for site in fleet.sites for row in site("GET", "/v1/identities")["customers"] if row["name"].startswith("own-")]
    for key in "address", "mac", "rd", "targets":
        assert len({str(row[key]) for row in given}) == 15
    assert perch.json("check")["collisions"] == []


def test_what_is_written_by_hand_is_refused_if_it_would_collide(perch, write, fleet):
    perch("--site", "site-0", "apply", "-f", write(customer("first", 920003, identity={"rd": "64500:555555"})))
    theirs = perch.json("get", "customer", "site-0/first")["config"]["identity"]
    site = perch.json("--site", "site-1", "get", "site")["config"]
    revision = perch.json("--site", "site-1", "status")["revision"]
    wide = {**site["core"], "subnet": "100.64.0.0/10"}
    for document, complaint in [
        (write(customer("new", 920000, identity={"rd": theirs["rd"]})), "site-0/first and site-1/new both have the rd"),
        (write(customer("new", 920000, identity={"mac": theirs["mac"]})), "both have the mac"),
        (write(customer("new", 920000, identity={"rd": f"64500:{2**31 + 2 * 2**23 + 999}"})), "is one that site-2 hands out"),
        (write(customer("new", 920000, identity={"address": "100.66.200.1"}), site={**site, "core": wide}), "is one that site-2 hands out"),
        (write(site={**site, "number": 2}), "site-1 and site-2 both have the number 2"),
        (write(site={**site, "core": {**wide, "sandbox_addresses": "100.64.128.0/17"}}), "overlap"),
    ]:
        assert complaint in perch("--site", "site-1", "apply", "-f", document, exits=2).stderr
    assert perch.json("--site", "site-1", "status")["revision"] == revision

    fleet.sites[1]("POST", "/v1/apply", {"customers": [customer("sneaked", 920001, identity={"rd": theirs["rd"]})]})
    assert "site-1/sneaked" in perch("check", exits=1).stdout
    perch("--site", "site-1", "apply", "-f", write(customer("bystander", 920002, identity={"rd": "64500:777777"})))
    perch("delete", "customer", "sneaked")
    perch("check")


def test_a_target_spans_sites_only_on_purpose(perch, write):
    perch("--site", "site-0", "apply", "-f", write(customer("bank", 930000, vpn=vpn("64500:4242"))))
    perch("--site", "site-1", "apply", "-f", write(customer("bank", 930000, vpn=vpn("64500:4242"))))
    stranger = write(customer("florist", 930000, vpn=vpn("64500:4242")))
    assert "site-0/bank" in perch("--site", "site-2", "apply", "-f", stranger, exits=2).stderr
    perch("--site", "site-2", "apply", "-f", stranger, "--share-targets")
    perch("--site", "site-2", "apply", "-f", stranger)
    assert "64500:4242 is shared by site-0/bank site-1/bank site-2/florist" in perch("check", exits=1).stdout

    def name(site, own, other, exits):
        shared = {"shared_targets": [{"target": "64500:4242", "with": [other]}]}
        perch("--site", site, "apply", "-f", write(customer(own, 930000, vpn=vpn("64500:4242") | shared)))
        return perch("check", exits=exits).stdout

    name("site-2", "florist", "bank", exits=1)
    assert "64500:4242 spans site-0/bank site-1/bank site-2/florist" in name("site-1", "bank", "florist", exits=0)


def test_share_targets_is_recorded_in_every_site_and_outlasts_the_next_apply(perch, write):
    def extranets(name):
        return perch.json("get", "customer", name)["config"]["vpn"].get("extranet_targets")

    west = write(customer("acme-west", 931000, vpn=vpn("64500:4545") | {"export_targets": ["64500:4545", "64500:4546"]}))
    east = write(customer("acme-east", 931000, vpn=vpn("64500:4545")))
    perch("--site", "site-0", "apply", "-f", west)
    perch("--site", "site-1", "apply", "-f", east, "--share-targets", "--check")
    perch("--site", "site-1", "apply", "-f", east, "--share-targets", "--unchecked", exits=2)
    assert extranets("site-0/acme-west") is None

    perch("--site", "site-1", "apply", "-f", east, "--share-targets")
    perch("--site", "site-0", "apply", "-f", west)
    perch("--site", "site-1", "apply", "-f", east)
    perch("--site", "site-2", "apply", "-f", east)
    for name in "site-0/acme-west", "site-1/acme-east", "site-2/acme-east":
        assert extranets(name) == ["64500:4545"]
        perch("delete", "customer", name)


def test_sites_agree_on_a_renamed_tenant(perch, write, fleet):
    def office(name, tenant):
        return write(customer(name, 939000, tenant=tenant, vpn=vpn("64500:4949")))

    def name_in_routes(site, name):
        return next(each["tenant"] for each in fleet.sites[site]("GET", "/v1/identities")["customers"] if each["name"] == name)

    perch("--site", "site-0", "apply", "-f", office("lender-0", "lender"))
    assert "tenant lender renamed summit" in perch("--site", "site-0", "rename-tenant", "lender", "summit").stdout
    assert "lender has been renamed" in perch("--site", "site-1", "apply", "-f", office("lender-1", "lender"), exits=1).stderr
    def rejecting(*tenants):
        policy = {"name": "whose", "terms": [{"match": {"tenants": tenants}, "action": "reject"}]}
        return write(customer("filter", 939002, policies=[policy]))

    perch("--site", "site-0", "apply", "-f", write(customer("guest", 939003)))
    perch("--site", "site-1", "apply", "-f", rejecting("guest", "visitor"))
    perch("--site", "site-0", "rename-tenant", "guest", "visitor")
    assert "tenant guest renamed visitor" in perch("--site", "site-1", "apply", "-f", rejecting("visitor")).stdout
    perch("--site", "site-2", "apply", "-f", rejecting("visitor"), "--unchecked")
    assert "in site-2 misses tenant visitor" in perch("check", exits=1).stdout
    assert "in site-1 has visitor and not summit" in perch("--site", "site-0", "rename-tenant", "visitor", "summit", exits=1).stderr
    for name in "site-0/guest", "site-1/filter", "site-2/filter":
        perch("delete", "customer", name)

    perch("--site", "site-1", "apply", "-f", write(customer("lender", 939001)))
    namesake = write(customer("lender", 939001, vpn=vpn("64500:4949")))
    assert "would be shared by" in perch("--site", "site-1", "apply", "-f", namesake, exits=2).stderr
    perch("delete", "customer", "site-1/lender")
    perch("--site", "site-1", "apply", "-f", office("lender-1", "summit"))
    assert name_in_routes(1, "lender-1") == "lender"
    assert perch.json("get", "customer", "lender-1")["config"]["tenant"] == "summit"

    perch("--site", "site-2", "apply", "-f", office("lender-2", "summit"), "--unchecked")
    assert "run: perch --site site-2 rename-tenant summit summit" in perch("check", exits=1).stdout
    perch("--site", "site-2", "rename-tenant", "summit", "summit")
    assert name_in_routes(2, "lender-2") == "lender"
    assert "summit" not in perch("check", exits=None).stdout
    for site in range(3):
        perch("delete", "customer", f"lender-{site}")


def test_a_tenant_or_partners_span_sites_with_no_flag(perch, write):
    def naming(other):
        return vpn("64500:4646") | {"shared_targets": [{"target": "64500:4646", "with": [other]}]}

    perch("--site", "site-0", "apply", "-f", write(customer("dairy", 932000, vpn=naming("grocer"))))
    perch("--site", "site-1", "apply", "-f", write(customer("farm", 932000, vpn=naming("grocer"), tenant="dairy")))
    perch("--site", "site-2", "apply", "-f", write(customer("dairy", 932000, vpn=vpn("64500:4646"), tenant="x")), exits=2)
    perch("--site", "site-2", "apply", "-f", write(customer("grocer", 932000, vpn=naming("dairy"))))
    assert "64500:4646 spans site-0/dairy site-1/farm site-2/grocer" in perch("check", exits=None).stdout


def test_advice_names_its_site(perch, write):
    trial = perch("--site", "site-1", "apply", "-f", write(customer("tailor", 937000)), "--confirm-within", "1h")
    try:
        assert "run: perch --site site-1 confirm" in trial.stdout
        assert "next: perch --site site-1 confirm" in perch("--site", "site-1", "status", exits=None).stdout
    finally:
        perch("--site", "site-1", "rollback")


def test_what_a_customer_has_just_given_up_goes_to_no_stranger_in_another_site(perch, write):
    sites = [perch.json("--site", site, "get", "site")["config"] for site in SITES]

    def using(site, name, target):
        return write(customer(name, 935000, vpn=vpn(target)), site=sites[site])

    perch("apply", "-f", using(0, "mill", "64500:4343"), "--wait")
    moved, rival = using(0, "mill", "64500:4344"), using(1, "rival", "64500:4343")
    assert "site-0/mill" in perch("apply", "-f", moved, "-f", rival, exits=2).stderr
    perch("apply", "-f", moved)
    assert "site-0/mill" in perch("apply", "-f", rival, exits=2).stderr
    perch("apply", "-f", using(1, "mill", "64500:4343"))

    perch("--site", "site-0", "apply", "-f", write(customer("forge", 935001, identity={"rd": "64500:666666"})))
    perch("--site", "site-0", "rollback", "--confirm-within", "1h")
    heir = write(customer("heir", 935001, identity={"rd": "64500:666666"}))
    refused = perch("--site", "site-1", "apply", "-f", heir, exits=None)
    perch("--site", "site-0", "confirm")
    assert refused.returncode == 2 and "site-0/forge and site-1/heir both have the rd" in refused.stderr
    perch("--site", "site-1", "apply", "-f", heir)


def test_a_pool_that_a_trial_would_bring_back_goes_to_no_other_site(perch, write):
    sites = [perch.json("--site", site, "get", "site")["config"] for site in SITES]

    def with_pool(site, pool):
        return write(site={**sites[site], "core": {**sites[site]["core"], "subnet": "100.64.0.0/10", "sandbox_addresses": pool}})

    perch("apply", "-f", with_pool(0, "100.100.0.0/17"))
    handover = "apply", "-f", with_pool(0, "100.101.0.0/17"), "-f", with_pool(1, "100.100.0.0/17"), "--check"
    perch(*handover)
    at_once = perch(*handover, "--confirm-within", "1h", exits=None)
    perch("apply", "-f", with_pool(0, "100.101.0.0/17"), "--confirm-within", "1h")
    refused = perch("apply", "-f", with_pool(1, "100.100.0.0/17"), "--check", exits=None)
    perch("--site", "site-0", "confirm")
    perch("apply", "-f", with_pool(1, "100.100.0.0/17"), "--check")
    perch("apply", "-f", write(site=sites[0]))
    assert refused.returncode == 2 and "overlap" in refused.stderr
    assert at_once.returncode == 2 and "overlap" in at_once.stderr


def test_files_for_several_sites_are_all_checked_before_any_is_stored(perch, write):
    sites = [perch.json("--site", site, "get", "site")["config"] for site in SITES]
    good, twin = [write(customer("chain", 940000, identity={"rd": "64500:888888"}), site=site) for site in sites[:2]]
    bad = write(customer("chain", sites[2]["core"]["vni"]), site=sites[2])
    assert "both have the rd" in perch("apply", "-f", good, "-f", twin, exits=2).stderr
    assert "core circuit" in perch("apply", "-f", good, "-f", bad, exits=2).stderr
    perch("find", "chain", exits=1)
    perch("apply", "-f", good, "-f", write(customer("chain", 940000), site=sites[2]), "--wait")
    assert names(perch.json("find", "chain")["customers"]) == ["site-0/chain", "site-2/chain"]


def test_a_silent_site_is_named_and_holds_up_only_what_needs_it(perch, write, fleet):
    perch("--site", "site-0", "apply", "-f", write(customer("lone", 950000)))
    perch.environment["PERCH_PATIENCE"] = "3"
    with fleet.paused(fleet.sites[1].nodes()["controller-0"]):
        status = perch.json("status", exits=1)
        assert status["verdict"] == "incomplete" and status["unreachable"] == [{"site": "site-1", "reason": "no answer in 3 s"}]
        listing = perch("nodes", exits=1)
        assert "site-2/host-0" in listing.stdout and "site-1" not in listing.stdout and "site-1 is unreachable" in listing.stderr
        assert "so may another site" in perch("get", "customer", "lone").stderr
        assert "nothing was changed; say site-0/lone" in perch("delete", "customer", "lone", exits=1).stderr
        by_hand = write(customer("later", 950001, identity={"rd": "64500:999999"}))
        assert "--unchecked" in perch("--site", "site-0", "apply", "-f", by_hand, exits=1).stderr
        perch("--site", "site-0", "apply", "-f", write(customer("plain", 950002)))
        perch("delete", "customer", "site-0/lone")


@contextlib.contextmanager
def restarts(fleet, folder):
    """Yields a command for `perch patch`, and the list of the nodes that it has restarted."""
    os.mkfifo(folder / "restart")
    pipe, restarted, processes = os.open(folder / "restart", os.O_RDWR), [], []

    def serve():
        with open(pipe, closefd=False) as lines:
            while words := lines.readline().split():
                node = fleet.sites[SITES.index(words[0])].nodes()[words[1]]
                restarted.append((*words, node["holds"]))
                pid = fleet.pid_of(node)
                command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
                os.kill(pid, signal.SIGKILL)
                eventually(lambda: fleet.sites[SITES.index(words[0])].nodes()[words[1]]["state"] == "gone")
                processes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))

    thread = threading.Thread(target=serve)
    thread.start()
    try:
        yield f"echo {{site}} {{node}} >{folder}/restart", restarted
    finally:
        os.write(pipe, b"\n")
        thread.join()
        os.close(pipe)
        for process in processes:
            process.kill()
            process.wait()


def test_a_patch_keeps_a_second_out_is_resumed_after_a_kill_and_covers_every_site(perch, fleet, tmp_path):
    patch = ["patch", "--only", "host", "--skip", "site-1/host-2", "--log", tmp_path / "log"]
    hang = f"echo {{site}} {{node}} >>{tmp_path}/taken; touch {tmp_path}/began; while test -e {tmp_path}/began; do sleep 0.1; done"
    with subprocess.Popen(perch.command(*patch, "--run", hang), env=perch.environment) as first:
        try:
            eventually((tmp_path / "began").exists)
            said = perch("patch", "--only", "host", "--log", tmp_path / "other", "--run", "false", exits=1).stderr
            assert f"site-0: admin is patching this site (process {first.pid} on" in said and "Nothing was touched" in said
            assert "site-0 is being patched by admin" in perch("status").stdout
        finally:
            first.kill()
            (tmp_path / "began").unlink(missing_ok=True)

    with restarts(fleet, tmp_path) as (command, restarted):
        # Nobody saw how the first command ended, so the patch waits for the restart that it may have asked for.
        (tmp_path / "restart").write_text((tmp_path / "taken").read_text())
        assert "the patch of site-0 is unfinished" in perch("patch", "--only", "host", "--site", "site-2", *patch[-2:], "--run", command, "--resume").stderr
        restarted.clear()  # that patch is over, so the next takes site-2 again
        perch(*patch, "--run", command, "--resume", "--sites-at-once", "3")
        assert sorted(restarted) == [(site, f"host-{i}", 0) for site in SITES for i in range(3) if (site, i) != ("site-1", 2)]
        assert not any("patch" in site for site in perch.json("status")["sites"])
