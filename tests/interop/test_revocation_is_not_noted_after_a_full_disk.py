"""No "loss of every `data_dir`" revives a revoked token."""

import time

from perch_site import Site
from faulty_disks import attempt, wait_for_voters
from world import eventually


def play(world, is_full):
    world.new_local_address()
    world.run("mkdir site; mount -t tmpfs -o size=1M etc site")  # stands for /etc/perch; each data_dir is elsewhere
    site = Site(world, hosts=2)
    wait_for_voters(site)
    site.perch("token create second --role admin --out second.yaml")
    if is_full:
        world.run("cat /dev/zero >site/filler || true")
    assert "The controllers note that" in world.run("perch --config second.yaml token revoke admin")
    time.sleep(1)
    world.run("rm -f site/filler")
    time.sleep(10)
    attempt(world, "perch --config second.yaml status")

    site.kill(*site.addresses)
    time.sleep(1)
    world.run("rm -r /run/controller-0")
    for name in site.addresses:
        site.start(name)
    eventually(lambda: "refused" not in attempt(world, "perch --config site/admin.yaml whoami")[1])
    assert attempt(world, "perch --config site/admin.yaml whoami")[0] != 0


def test_the_first_token_stays_revoked_though_the_disk_was_full_for_a_second(world):
    play(world, is_full=True)


def test_control_the_disk_had_room(world):
    play(world, is_full=False)
