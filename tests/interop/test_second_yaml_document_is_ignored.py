"""docs/cli.md: join context files "to work with a fleet". What follows a `---` must be read, or refused."""

import pytest
from faulty_disks import SITE, attempt, customers_of, store
from perch_site import Site

cases = pytest.mark.parametrize("marker", ["---", ""], ids=["after_a_marker", "control_with_none"])


@cases
def test_no_site_of_a_joined_context_is_left_out(world, marker):
    first, second = (Site(world, hosts=1, io_nodes=1, folder=folder) for folder in ("site", "fra"))
    for site in (first, second):
        store(site, {"site": SITE, "customers": [{"name": "acme"}]})
    world.run(f"(cat site/admin.yaml; echo '{marker}'; sed 's/name: test/name: fra/' fra/admin.yaml) >fleet.yaml")

    status, _ = attempt(world, "perch --config fleet.yaml check")  # the sites have one number and one pool
    attempt(world, "perch --config fleet.yaml delete customer acme")  # both have an acme
    assert status != 0 and customers_of(first) == {"acme"}


@cases
def test_no_key_of_a_nodes_file_is_left_out(world, marker):
    world.run("perch init ams --site ams --controller c0=198.18.0.1")
    world.run("cat >>ams/c0/node.yaml", stdin=f"{marker}\npower_status_command: echo on\nno_such_key: 1\n")
    assert attempt(world, "perchd controller --config ams/c0/node.yaml --check")[0] == 2


@pytest.mark.parametrize("ending, problem", [
    ("power_status_command: ! ping -c1 $1 && echo off", "needs quotes"),
    ("data_dir: !env PERCH_DATA", "needs quotes"),
    ("---\n---\nport: 1", "only one document"),
    ("...\n,", "not well-formed"),
    ("power_status_command: '! ping -c1 $1 && echo off'", None),
    ("data_dir: !!str 12\n---\n# the end", None),
])
@pytest.mark.parametrize("start", ["", "\ufeff---\n"], ids=["plain", "marked"])
def test_nothing_in_a_nodes_file_is_passed_over(world, start, ending, problem):
    world.run("perch init ams --site ams --controller c0=198.18.0.1")
    file = world.folder / "ams/c0/node.yaml"
    file.write_bytes(f"{start}{file.read_text()}{ending}\n".encode())
    status, said = attempt(world, "perchd controller --config ams/c0/node.yaml --check")
    assert (status, (problem or "is valid") in said) == (2 if problem else 0, True)


@pytest.mark.parametrize("ending", ["revoked: text", "    revoked: [text]", "    insecure: !not true"])
def test_nothing_in_a_context_is_passed_over(world, ending):
    world.run("perch init ams --site ams --controller c0=127.0.0.1")
    world.run("cat >>ams/admin.yaml", stdin=ending + "\n")
    status, said = attempt(world, "perch --config ams/admin.yaml status")
    assert status == 2 and "ams/admin.yaml:" in said


@pytest.mark.parametrize("text, is_refused", [("!not [{name: acme}]", True), ("[!not {name: acme}]", True),
                                              ("!!seq [!!map {name: acme}]", False)])
def test_no_tag_of_a_list_or_mapping_in_the_config_is_passed_over(world, text, is_refused):
    site = Site(world, hosts=1, io_nodes=1)
    store(site, {"site": SITE})
    status, said = attempt(world, "perch --config site/admin.yaml apply -f -", stdin=f"customers: {text}")
    expected = (2, True, set()) if is_refused else (0, False, {"acme"})
    assert (status, ":1: a tag" in said, customers_of(site)) == expected
