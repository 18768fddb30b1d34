"""A command that was interrupted, or met a full disk, leaves whole files or none, and can be repeated."""

import itertools

import pytest
from faulty_disks import SITE, attempt, store
from perch_site import Site

INIT = "perch init {} --site ams --controller c0=198.18.0.1 c1=198.18.0.2 c2=198.18.0.3 --host h0=198.18.0.4"
cases = pytest.mark.parametrize("is_cut", [True, False], ids=["cut_short", "control"])


def ended_at(call, number):
    return f"strace -o /dev/null -e trace={call} -e inject={call}:error=EINTR:signal=TERM:when={number}"


@cases
def test_a_controller_can_be_replaced_after_an_add_node(world, is_cut):
    world.run(INIT.format("ams"))
    attempt(world, f"{ended_at('write', 3 if is_cut else 99)} perch add-node ams --host h1=198.18.0.5")
    assert attempt(world, "perch replace-controller ams c1 --unchecked")[0] == 0


@cases
def test_an_init_can_be_repeated_once_there_is_room(world, is_cut):
    world.run(f"mkdir disk; mount -t tmpfs -o size={'32k' if is_cut else '1M'} disk disk")
    status, _ = attempt(world, INIT.format("disk/ams"))
    world.run("mount -o remount,size=1M disk")
    assert status == 0 or attempt(world, INIT.format("disk/ams"))[0] == 0


@cases
def test_a_backup_is_whole_or_absent(world, is_cut):
    store(Site(world, hosts=1, io_nodes=1), {"site": SITE, "customers": [{"name": "acme"}]})
    file = world.folder / "backup"
    attempt(world, f"{ended_at('write', 1 if is_cut else 99)} -P {file} perch --config site/admin.yaml backup {file}")
    assert not file.exists() or attempt(world, f"perch --config site/admin.yaml restore --replace {file}")[0] == 0


def test_a_backup_that_is_ended_half_way_leaves_no_file_of_its_name(world):
    store(Site(world, hosts=1, io_nodes=1), {"site": SITE, "customers": [{"name": "acme"}]})
    backup = "perch --config site/admin.yaml backup backup"
    assert attempt(world, f"prlimit --fsize=100 --core=0 {backup} >/dev/null")[0] != 0
    assert not (world.folder / "backup").exists()
    assert [attempt(world, backup)[0] for _ in range(2)] == [0, 2]


@pytest.mark.parametrize("before, command, node", [("mkdir {}", INIT, "h0"),
                                                   (INIT, "perch add-node {} --host h1=198.18.0.5", "h1")],
                         ids=["init", "add_node"])
def test_it_can_be_repeated_after_an_end_at_any_write(world, before, command, node):
    for number in itertools.count(1):
        folder = world.folder / f"ams{number}"
        world.run(f"{before.format(folder)}; echo mine >{folder}/notes")
        attempt(world, f"{ended_at('write', number)} {command.format(folder)}")
        if (folder / "authority.pem").exists() and (folder / node / "node.pem").exists():
            break
        world.run(f"{command.format(folder)}; perchd host --config {folder}/{node}/node.yaml --check")
        assert (folder / "notes").exists()
    assert number > 3
    world.run(f"perchd host --config {folder}/{node}/node.yaml --check")


def test_an_init_spares_a_folder_whose_authority_is_kept_elsewhere(world):
    world.run(f"{INIT.format('ams')}; mv ams/authority.pem .; cp -r ams before")
    for _ in range(2):
        assert attempt(world, "perch init ams --site ams --controller other=198.18.0.9")[0] == 2
    world.run("diff -r ams before")
