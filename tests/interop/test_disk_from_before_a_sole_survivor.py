"""A disk from before a sole-survivor recovery of 0.1.0 is known to be old, by this build as it was by that one."""

import time

import pytest
from earlier_builds import RELEASE_0_1, programs_of
from etcd_sites import Site, controller_site, eventually, kill, start
from spread_site import comes_to_pass

pytestmark = pytest.mark.long

THIS_BUILD = controller_site.PERCHD


def recover_with_the_first_release(site, monkeypatch):
    """controller-0 survives, some way behind. controller-1 has lost its disk, and controller-2 is switched off."""
    monkeypatch.setattr(controller_site, "PERCHD", programs_of(RELEASE_0_1) / "perchd")
    survivor, *others = site
    start(*site)
    site.await_whole()
    site.add_customers("bakery")
    time.sleep(2)
    survivor.kill()
    for number in range(300):  # as a minute of the leader's heartbeats would
        eventually(lambda: others[0].etcdctl("put", "filler", str(number)))
    time.sleep(2)
    kill(*others)
    others[0].swap_disk("empty")
    (survivor.data / "sole-survivor").touch()
    start(*site[:2])
    for controller in site[:2]:
        site.await_voting(controller)


def customers(site):
    answer = site.perch("get", "customers", "--json", check=False)
    return sorted(each["name"] for each in answer["customers"]) if "customers" in answer else None


def play(tmp_path, monkeypatch, build):
    with Site(3, tmp_path) as site:
        recover_with_the_first_release(site, monkeypatch)
        site.add_customers("clinic")
        time.sleep(2)
        kill(*site)

        monkeypatch.setattr(controller_site, "PERCHD", build)
        start(*site)
        assert comes_to_pass(lambda: customers(site) == ["bakery", "clinic"], 40), [
            (each["state"], each["reason"]) for each in (controller.standing() for controller in site)]


def test_the_old_disk_puts_no_good_one_out_after_the_upgrade(tmp_path, monkeypatch):
    play(tmp_path, monkeypatch, THIS_BUILD)


def test_control_it_returns_without_the_upgrade(tmp_path, monkeypatch):
    play(tmp_path, monkeypatch, programs_of(RELEASE_0_1) / "perchd")
