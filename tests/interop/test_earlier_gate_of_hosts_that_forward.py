"""Under `forwarding: host`, hosts and gates of this build work beside those of the last release, and lose nothing."""

import lab_run
import pytest
from earlier_builds import RELEASE_0_2_1, programs_of

pytestmark = pytest.mark.long

SITE = """
name: half-upgraded
seed: 1
fleet: {controllers: 1, io_nodes: 3, hosts: 3, forwarding: host}
customers:
  - {group: branch, count: 12, routes: 20, sessions: 3}
load: {pps: 2000}
steps:
  - {at_s: 1, drain: [host-0, io-0]}
  - {at_s: 5, kill: [host-0, io-0], for_s: 1}
  - {at_s: 9, undrain: [host-0, io-0]}
  - {at_s: 10, drain: [host-1, io-1]}
  - {at_s: 15, undrain: [host-1, io-1]}
  - {at_s: 16, drain: [host-0, io-0]}
run_s: 21
"""


def test_customers_move_between_the_builds_in_both_roles(tmp_path):
    report = lab_run.play(tmp_path, SITE, f"{programs_of(RELEASE_0_2_1)}/perchd")
    assert report["moves"] > 0
    assert (report["session_resets"], report["packets_lost"], report["packets_duplicated"]) == (0, 0, 0)
