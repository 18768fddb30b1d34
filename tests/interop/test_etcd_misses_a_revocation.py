"""A revocation list holds within a second. docs/security.md: a node "refuses new connections" of the holder."""

import time

import pytest
from faulty_disks import attempt, start_three_controllers, stop
from world import eventually

pytestmark = pytest.mark.long


def play(world, second_folder):
    site = start_three_controllers(world, "acme")
    world.run("cp -r site ams; cp -r site ams-from-backup")

    def revoke(folder, name):
        stop(site, name)
        world.run(f"perch revoke {folder} {name}")
        for node in site.processes:
            world.run(f"cp {folder}/revoked.pem site/{node}")
        time.sleep(5)
        eventually(lambda: site.json("nodes"))

    def reads_etcd(name):
        return attempt(world, f"ETCDCTL_API=3 etcdctl --endpoints https://{site.addresses['controller-0']}:7479 "
                              f"--cacert site/{name}/ca.pem --cert site/{name}/node.pem --key site/{name}/node.pem "
                              "get --keys-only --prefix perch/state/customer")[0] == 0

    revoke("ams", "io-1")
    revoke(second_folder, "controller-2")
    assert "event=revocations count=2" in site.processes["controller-0"].log.read_text()
    assert reads_etcd("controller-1")
    assert not reads_etcd("controller-2")


def test_a_list_from_a_restored_folder_shuts_etcd(world):
    play(world, "ams-from-backup")


def test_control_both_lists_are_from_one_folder(world):
    play(world, "ams")
