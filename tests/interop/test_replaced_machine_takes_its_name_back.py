"""A machine is replaced by one of the same name at another address, and then boots again."""

import json
import time

import pytest
from night_shift import start_acme, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long


def address_of(site, name):
    return {node["name"]: node["address"] for node in site.json("nodes")["nodes"] if node["state"] == "up"}[name]


def replace_machine(backbone, name):
    """As docs/recovery.md and docs/security.md say. The old machine keeps its /etc/perch, here `old`."""
    site, world, role = backbone.site, backbone.world, name.split("-")[0]
    site.perch(f"drain {name}")
    site.kill(name)
    site.perch(f"fence {name}")
    site.perch(f"delete node {name}")
    address = site.addresses[name] = world.new_local_address()
    world.run(f"mv site/{name} old; perch add-node site --{role} {name}={address}")
    if role == "io":
        world.run(f"echo 'fast_path_mb: 64' >>site/{name}/node.yaml")
        for router, vni in [(backbone.reflector, 100), *((link.router, link.vni) for link in backbone.links)]:
            router.machine.run(f"bridge fdb append 00:00:00:00:00:00 dev vx{vni} dst {address}")
    site.start(name)
    eventually(lambda: address_of(site, name) == address)


def play(world, name, old_one_boots):
    backbone, site, acme = start_acme(world, hosts=3, io_nodes=3)
    replace_machine(backbone, name)
    time.sleep(3)
    site.perch(f"move acme --to {name}")
    wait_until_protected(site)
    if old_one_boots:
        world.start("old", f"perchd {name.split('-')[0]} --config {world.folder}/old/node.yaml")
    time.sleep(3)
    print(site.perch("status"))

    for elections in range(1, 9):  # each is a race between the two machines
        site.kill("controller-0")
        site.start("controller-0")
        time.sleep(2)
        if eventually(lambda: address_of(site, name)) != site.addresses[name]:
            break
    print(elections, "elections")

    assert acme.links[0].reaches("10.0.2.2")
    acme.config["circuits"].pop()
    acme.config["neighbours"].pop()
    site.apply = lambda document: site.perch("apply -f -", stdin=json.dumps(document))  # with no --wait
    backbone.apply()
    try:
        eventually(lambda: not acme.links[0].reaches("10.0.2.2"), 45)
        wait_until_protected(site, 15)
    finally:
        for command in ("status", "get customers"):
            print(site.perch(command, check=False))


@pytest.mark.parametrize("name", ["host-0", "io-0"])
def test_a_change_takes_effect_though_the_replaced_machine_has_booted(world, name):
    play(world, name, old_one_boots=True)


def test_control_the_replaced_machine_stays_off(world):
    play(world, "host-0", old_one_boots=False)
