"""Nothing is acknowledged unless it is on a majority of the configured controllers, not even just after `etcdctl member
remove`."""

import json
import signal
import time
from contextlib import suppress

from etcd_sites import Site, add_customer, eventually, export, kill, start


def play(tmp_path, pause_s):
    with Site(3, tmp_path) as site:
        start(*site)
        site.await_whole()
        site.add_customers("bakery")
        name = site.await_leader()
        leader, *others = sorted(site, key=lambda controller: controller.name != name)
        for other in filter(is_raft_leader, others):  # so that etcd needs no election
            with suppress(ValueError):  # it prints no JSON
                other.etcdctl("move-leader", f"{leader.member_id():x}")
        for other, member in [(other, other.member_id()) for other in others]:
            other.process.send_signal(signal.SIGSTOP)  # or it would join afresh
            if other is others[-1]:  # just after the leader has looked at the list of members
                record = leader.data / "record.json"
                before = record.read_text()
                eventually(lambda: record.read_text() != before)
            leader.etcdctl("member", "remove", f"{member:x}")
        time.sleep(pause_s)
        is_acknowledged = add_customer(site, "clinic", "--api", f"{leader.address}:7480")
        time.sleep(1)
        kill(*site)

        def has_it(controller):
            export(controller.data, tmp_path / f"{controller.name}.backup").check_returncode()
            return any(each["name"] == "clinic"
                       for each in json.loads((tmp_path / f"{controller.name}.backup").read_text())["customers"])

        holders = [controller.name for controller in site if has_it(controller)]
        assert not is_acknowledged or len(holders) >= 2, f"acknowledged, and only on {holders}"


def is_raft_leader(controller):
    status = controller.etcdctl("endpoint", "status")[0]["Status"]
    return status["leader"] == status["header"]["member_id"]


def test_a_change_right_after_the_removal_is_refused_or_on_two_disks(tmp_path):
    play(tmp_path, pause_s=0)


def test_control_the_change_comes_two_seconds_later(tmp_path):
    play(tmp_path, pause_s=2)
