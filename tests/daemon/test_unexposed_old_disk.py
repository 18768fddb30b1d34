"""A controller returns on a disk that is old, though no other controller remembers a later state of it."""

import shutil
import signal

import pytest
from controller_site import eventually, kill, start


def leave_a_write_on_one_disk(site):
    bad, laggard, keeper = site
    kill(laggard)
    keeper.process.send_signal(signal.SIGSTOP)  # it witnesses nothing more, but its member runs on
    site.write(keeper)
    bad.copy_disk()
    site.write(keeper)
    kill(bad, keeper)
    bad.swap_disk("old")


@pytest.mark.alone
def test_it_does_not_outvote_a_write_whose_other_holder_answers(site):
    leave_a_write_on_one_disk(site)
    start(*site)
    site.await_whole()


@pytest.mark.known_bug("KN2", "an acknowledged write is lost")
def test_it_does_not_outvote_a_write_whose_other_holder_is_down(site):
    leave_a_write_on_one_disk(site)
    start(*site[:2])
    found = eventually(lambda: site[1].etcdctl("get", "--prefix", "test/"))
    assert found.get("count") == site.writes, "an acknowledged write is lost"


@pytest.mark.parametrize("term", ["same_term", "earlier_term"])
def test_the_holder_of_an_outvoted_write_sets_its_log_aside(site, term):
    bad, laggard, keeper = site
    site.await_leader()
    kill(*site)
    shutil.copytree(bad.data, bad.data.with_suffix(".old"), ignore=shutil.ignore_patterns("*.new", "sockets"))
    start(bad, keeper)
    site.add_customers("outvoted")
    kill(bad, keeper)
    bad.swap_disk("old")
    for _ in range(1 if term == "same_term" else 2):
        kill(bad, laggard)
        start(bad, laggard)
        site.add_customers("later")

    start(keeper)
    eventually(lambda: any(keeper.data.glob("set-aside-*")))
    site.write(keeper)
    site.await_whole()
    assert site.customers() == ["later"]
