"""Real controllers and real etcd members, killed and brought back on good, old and empty disks."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from controller_site import LONGER_THAN_PATIENCE_S, Site, eventually, kill, site, start, stays_out  # noqa: F401


def listener_at(address, port):
    with contextlib.suppress(OSError):
        return socket.create_server((address, port))


@pytest.mark.parametrize("disk", ["good", "old", "empty", "unreadable"])
def test_a_returning_controller_is_a_new_member_unless_its_disk_is_good(site, disk):
    before = site[0].member_id()
    site.age_disks([site[0]])
    kill(site[0])
    site.write(site[1])
    site[0].swap_disk(disk)
    start(site[0])
    site.await_whole()
    assert (site[0].member_id() == before) == (disk == "good")


@pytest.mark.parametrize("site", [5], indirect=True)
@pytest.mark.parametrize("disk", ["old", "empty"])
def test_two_of_five_return_together(site, disk):
    site.age_disks(site[:2])
    kill(*site[:2])
    site.write(site[4])
    for controller in site[:2]:
        controller.swap_disk(disk)
    start(*site[:2])
    site.await_whole()


@pytest.mark.parametrize("site", [1, 3, 5], indirect=True)
def test_a_majority_brings_the_site_back_after_all_were_killed(site):
    kill(*site)
    majority, rest = site[len(site) // 2 :], site[: len(site) // 2]
    start(*majority)
    site.await_whole(majority)
    start(*rest)
    site.await_whole()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_bad_disk_and_a_laggard_do_not_outvote_an_acknowledged_write(site, disk):
    bad, laggard, keeper = site
    site.age_disks([bad])
    kill(laggard)
    site.write(keeper)
    kill(bad, keeper)
    bad.swap_disk(disk)

    start(bad, laggard)
    stays_out(bad, f"this disk is {disk}")
    start(keeper)
    site.await_whole()


def test_two_wiped_controllers_do_not_found_a_new_site_and_the_operator_can_recover_the_old(site):
    site.add_customers("bakery")
    site.write(site[2])
    kill(*site)
    for controller in site[:2]:
        controller.swap_disk("empty")
    start(*site[:2])
    stays_out(site[0], "needs all 3 controllers")

    site.recover_from(site[2])
    assert site.customers() == ["bakery"]


def test_a_cluster_that_was_founded_without_the_disks_erases_none_of_them(site):
    kill(*site)
    for controller in site:
        controller.data.rename(controller.data.with_suffix(".old"))
    start(*site)
    for controller in site:
        site.await_voting(controller)

    for controller in site:
        kill(controller)
        controller.swap_disk("old")
        start(controller)
        if controller is site[0]:
            eventually(lambda: "of another cluster" in controller.standing()["reason"])
        else:
            site.await_voting(controller)
    site.await_whole()
    site.await_leader()


@pytest.mark.parametrize("site", [5], indirect=True)
def test_a_controller_that_dies_while_rejoining_does_not_block_the_next(site):
    first, second = site[:2]
    abandoned = first.member_id()
    kill(first, second)
    eventually(lambda: site[4].etcdctl("get", "test/1"))
    assert site[4].etcdctl("member", "remove", f"{abandoned:x}")
    assert site[4].etcdctl("member", "add", first.name, "--learner", f"--peer-urls=https://{first.address}:7478")

    start(second)
    site.await_whole(site[1:])
    start(first)
    site.await_whole()


@pytest.mark.parametrize("site", [5], indirect=True)
def test_two_unfinished_joins_leave_a_quorum_of_three(site):
    kill(*site[:2])
    with (eventually(lambda: listener_at(site[0].address, 7478)),  # so that etcd cannot start
          eventually(lambda: listener_at(site[1].address, 7478))):
        for controller in site[:2]:
            controller.swap_disk("empty")
            start(controller)
            eventually(lambda: controller.standing().get("record", {}).get("progress"))  # it has been added as a learner
            site.write(site[4])
            assert len(site[4].voters()) >= 4
    site.await_whole()


def test_a_port_that_is_in_use_does_not_cost_a_good_disk(site):
    before = site[0].member_id()
    kill(site[0])
    site.write(site[1])
    with eventually(lambda: listener_at(site[0].address, 7478)):
        start(site[0])
        eventually(lambda: "in use" in site[0].standing()["reason"] or site[0].standing().get("record", {}).get("member", before) != before)
    site.await_whole()
    assert site[0].member_id() == before


def test_a_member_that_crashes_by_itself_resumes(site):
    before = site[1].member_id()
    os.kill(site[1].etcd_pid(), signal.SIGKILL)
    site.write(site[1])
    assert site[1].member_id() == before
    site.await_whole()


@pytest.mark.parametrize("site", [5], indirect=True)
def test_a_good_disk_resumes_although_all_other_members_are_new(site):
    kill(site[0])
    for controller in site[1:]:
        kill(controller)
        controller.swap_disk("empty")
        start(controller)
        site.await_whole(site[1:])
    start(site[0])
    site.await_whole()


@contextlib.contextmanager
def unable_to_join(*controllers):
    """They answer, and are added as learners, but their members cannot start."""
    with contextlib.ExitStack() as ports:
        for controller in controllers:
            ports.enter_context(eventually(lambda: listener_at(controller.address, 7478)))
        yield


def await_abandoned_join(controller):
    def member():
        return controller.standing().get("record", {}).get("member")

    first = eventually(member)
    eventually(lambda: member() not in (None, first))


def assert_two_of_five_commit_nothing(site):
    kill(site[2])
    time.sleep(LONGER_THAN_PATIENCE_S)
    assert not site[0].etcdctl("put", "on-two-disks", "")


def test_a_founder_acknowledges_nothing_alone_after_joins_that_were_given_up(tmp_path):
    with Site(3, tmp_path) as site:
        with unable_to_join(*site[1:]):
            start(*site)
            await_abandoned_join(site[1])
            time.sleep(LONGER_THAN_PATIENCE_S)
            assert site.perch("status", "--json", check=False)["verdict"] == "no_leader"
        site.await_whole()
        site.await_leader()


def test_a_learner_that_is_evicted_while_it_starts_joins_again(tmp_path):
    """The founder is the only voter, so the retired member cannot be removed, which would end its etcd."""
    with Site(3, tmp_path) as site:
        founder, joiner, _ = site
        with unable_to_join(*site[1:]):
            start(*site)
            eventually(lambda: founder.standing()["state"] == "voting")
            kill(*site[1:])
        start(joiner)
        eventually(lambda: joiner.standing()["state"] not in ("down", "waiting"))
        member = joiner.standing()["record"]["member"]
        joiner.process.send_signal(signal.SIGSTOP)  # its etcd goes on

        def started():
            members = (founder.etcdctl("member", "list") or {}).get("members", [])
            return next((each for each in members if each["ID"] == member and each.get("name")), None)

        if eventually(started).get("isLearner"):  # on a loaded machine the promotion may have come first
            eventually(lambda: founder.etcdctl("member", "update", f"{member:x}", f"--peer-urls=unix://retired-{member:x}:0"))
            time.sleep(1)
        joiner.process.send_signal(signal.SIGCONT)
        eventually(lambda: f"https://{joiner.address}:7478" in str(founder.voters()))
        site.await_leader()


def test_a_controller_has_recorded_its_vote_by_the_time_that_it_says_so(tmp_path):
    with Site(3, tmp_path) as site:
        def all_vote():
            standings = [controller.standing() for controller in site]
            voting = [each for each in standings if each["state"] == "voting"]
            assert all(each["record"]["is_voter"] for each in voting)
            return len(voting) == len(site)

        start(*site)
        eventually(all_vote)


def test_nothing_is_acknowledged_once_the_other_members_have_been_removed_by_hand(site):
    site.await_leader()
    for controller in site[1:]:
        member = controller.member_id()
        controller.process.send_signal(signal.SIGSTOP)  # or it would join afresh
        eventually(lambda: site[0].etcdctl("member", "remove", f"{member:x}") or member not in [each["ID"] for each in site[0].voters()])
    kill(*site[1:])
    site.write(site[0])
    time.sleep(LONGER_THAN_PATIENCE_S)
    eventually(lambda: site.perch("status", "--json", check=False).get("verdict") == "no_leader", 30)
    start(*site[1:])
    site.await_whole()
    site.await_leader()


def test_three_of_five_go_on_from_a_first_start_with_a_quorum_of_three(tmp_path):
    with Site(5, tmp_path) as site:
        with unable_to_join(*site[3:]):
            start(*site)
            await_abandoned_join(site[3])
            kill(*site[3:])
        site.await_whole(site[:3])
        site.await_leader()
        site.write(site[0])
        assert_two_of_five_commit_nothing(site)

        start(*site[2:])
        site.await_whole()


@pytest.mark.parametrize("site", [5], indirect=True)
def test_voters_that_an_earlier_release_retired_like_learners_leave_a_quorum_of_three(site):
    members = [controller.member_id() for controller in site[3:]]
    kill(*site[3:])
    for member in members:
        eventually(lambda: site[0].etcdctl("member", "update", f"{member:x}", f"--peer-urls=unix://retired-{member:x}:0"))
    site.write(site[0])
    kill(*site)  # for the upgrade, after which nobody remembers that they voted
    start(*site[:3])
    eventually(lambda: "placeholder" in str(site[0].voters()))
    site.add_customers("bakery")
    assert_two_of_five_commit_nothing(site)


def listed_members(controller):
    return {member["ID"]: member for member in eventually(lambda: controller.etcdctl("member", "list"))["members"]}


def remove_member(through, member):
    eventually(lambda: through.etcdctl("member", "remove", f"{member:x}") or member not in listed_members(through))


def add_learner(through, controller):
    url = f"https://{controller.address}:7478"

    def added():
        through.etcdctl("member", "add", controller.name, "--learner", f"--peer-urls={url}")
        return [member for member, entry in listed_members(through).items() if entry["peerURLs"] == [url]]

    return eventually(added)[0]


def evict(through, member):
    """What a controller that waits to join does to a member that it has seen as a learner."""
    eventually(lambda: through.etcdctl("member", "update", f"{member:x}", f"--peer-urls=unix://retired-{member:x}:0"))


def leave_two_abandoned_joins(site):
    """As if the last two of five had never got further than being added as learners."""
    members = [controller.member_id() for controller in site[3:]]
    kill(*site[3:])
    for controller, member in zip(site[3:], members):
        remove_member(site[0], member)
        evict(site[0], add_learner(site[0], controller))


def assert_third_joins_afresh_for_a_quorum_of_three(site, evicted):
    eventually(lambda: site[2].standing().get("record", {}).get("member", evicted) != evicted)
    site.await_whole(site[:3])
    site.await_leader()
    assert_two_of_five_commit_nothing(site)


@pytest.mark.parametrize("site", [5], indirect=True)
def test_three_of_five_go_on_although_one_was_evicted_just_after_its_promotion(site):
    evicted = site[2].member_id()
    evict(site[0], evicted)
    leave_two_abandoned_joins(site)
    assert_third_joins_afresh_for_a_quorum_of_three(site, evicted)


@pytest.mark.parametrize("site", [5], indirect=True)
def test_three_of_five_go_on_although_one_resumes_as_an_evicted_learner(site):
    third = site[2]
    command, voter = third.etcd_command(), third.member_id()
    third.process.send_signal(signal.SIGSTOP)  # its member votes on, but no placeholder is added for it
    leave_two_abandoned_joins(site)
    kill(third)
    remove_member(site[0], voter)

    learner = add_learner(site[0], third)
    eventually(lambda: learner in listed_members(site[1]))
    cluster = ",".join(f"{third.name if member == learner else member}={entry['peerURLs'][0]}"
                       for member, entry in listed_members(site[0]).items())
    for port in (7478, 7479):
        eventually(lambda: listener_at(third.address, port)).close()
    shutil.rmtree(third.data / "etcd")
    third.process = subprocess.Popen([*command, f"--initial-cluster={cluster}"], process_group=0)  # never promoted
    eventually(lambda: listed_members(site[0])[learner].get("name"))
    evict(site[0], learner)
    site.write(third)
    kill(*site)
    record = third.data / "record.json"
    record.write_text(json.dumps(json.loads(record.read_text()) | {"member": learner, "is_voter": False}))

    start(third)
    stays_out(third, "must answer")  # so it resumes before the others have a quorum
    start(*site[:2])
    assert_third_joins_afresh_for_a_quorum_of_three(site, learner)


@pytest.mark.parametrize("site", [5], indirect=True)
def test_a_controller_that_has_waited_long_gives_a_new_learner_its_time(site):
    members = [controller.member_id() for controller in site[3:]]
    kill(*site[3:])
    for member in members:
        remove_member(site[0], member)
    for controller in site[:3]:
        controller.process.send_signal(signal.SIGSTOP)  # its etcd goes on
    site[4].swap_disk("empty")
    start(site[4])
    stays_out(site[4], "needs all 5 controllers")

    added_at = time.monotonic()
    learner = add_learner(site[0], site[3])
    for controller in site[:3]:
        controller.process.send_signal(signal.SIGCONT)
    eventually(lambda: not listed_members(site[0]).get(learner, {}).get("isLearner"))
    assert time.monotonic() - added_at >= 5
    site.await_whole([*site[:3], site[4]])


@pytest.mark.parametrize("site", [1], indirect=True)
def test_a_log_without_its_record_is_not_taken_for_a_first_start(site):
    kill(*site)
    site[0].swap_disk("without its record")
    start(*site)
    eventually(lambda: site[0].standing()["state"] == "voting" or "this disk is old" in site[0].standing()["reason"])
    assert any(b"acknowledged" in log.read_bytes() for log in site[0].data.glob("etcd/member/wal/*.wal"))


def test_a_leftover_sole_survivor_mark_loses_no_write(site):
    marked, emptied, sound = site
    kill(marked)
    (marked.data / "sole-survivor").touch()
    site.write(sound)
    kill(emptied, sound)
    emptied.swap_disk("empty")
    start(marked, emptied)
    time.sleep(LONGER_THAN_PATIENCE_S)
    start(sound)
    site.await_whole()


def test_a_learner_whose_data_differs_does_not_vote(tmp_path):
    """The only voter's database is changed behind its log's back, and it has no snapshot for joiners."""
    with Site(3, tmp_path) as site:
        settings, database = site[0].file.read_text(), site[0].data / "etcd/member/snap/db"
        site[0].file.write_text(re.sub(r".*controller-[12].*\n", "", settings))
        start(site[0])
        site.await_voting(site[0])
        site.write(site[0])
        site[0].process.terminate()  # so that etcd saves its database
        site[0].process.wait()
        assert b"acknowledged" in database.read_bytes()
        database.write_bytes(database.read_bytes().replace(b"acknowledged", b"ACKNOWLEDGED"))
        site[0].file.write_text(settings)

        start(*site)
        eventually(lambda: any("differs" in controller.standing()["reason"] for controller in site[1:]), 40)
        assert [voter["name"] for voter in site[0].voters() if "https" in voter["peerURLs"][0]] == [site[0].name]
        assert site.perch("status", "--json", check=False)["verdict"] == "no_leader"


@pytest.mark.parametrize("how, status", [(signal.SIGTERM, 0), (signal.SIGKILL, -signal.SIGKILL)])
def test_the_member_ends_with_its_controller(site, how, status):
    command_line = Path(f"/proc/{site[0].etcd_pid()}/cmdline")
    site[0].process.send_signal(how)
    assert site[0].process.wait(timeout=60) == status
    eventually(lambda: subprocess.run(["grep", "-qs", "etcd", command_line]).returncode != 0)
