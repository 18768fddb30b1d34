"""A controller returns on a disk that is old, though no other controller remembers a later state of it."""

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
