"""A controller returns on a disk that is old, though no other controller remembers a later state of it."""

import signal

import pytest
from controller_site import kill, start


@pytest.mark.alone
def test_it_does_not_outvote_a_write_whose_other_holder_answers(site):
    bad, laggard, keeper = site
    kill(laggard)
    keeper.process.send_signal(signal.SIGSTOP)  # it witnesses nothing more, but its member runs on
    site.write(keeper)
    bad.copy_disk()
    site.write(keeper)
    kill(bad, keeper)
    bad.swap_disk("old")
    start(*site)
    site.await_whole()
