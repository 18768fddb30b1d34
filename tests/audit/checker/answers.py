"""Whether what the operator was told is true: "healthy", "protected", "in effect", and the end of a patch."""

import collections
import itertools

from .. import plan
from . import config, faults, packets
from .record import Violation

NOTICING_S = 5
ARRIVING_S = 1
PATH_SEARCH_S = 10  # docs/paths.md: a narrow path is found "within a few seconds"
SEAT_LINKS = [("gate", "owner"), ("gate", "shadow"), ("owner", "shadow"), ("standby", "owner"), ("standby", "shadow")]


def is_over_its_own_limit(story, excuses, at):
    faults = excuses.faults_at(at)
    return bool(faults) and all(fault.get("what") == "flood" and fault.get("flooding") == story.name and
                                at < fault["healed"] + 0.2 for fault in faults)


def check_health_in_gaps(story, excuses):
    """No site is healthy while a customer has been losing packets for seconds, unless its own flood is the only fault.
    Its limit lets a share of them pass even then."""
    dark = [(first, last) for first, last in packets.outages(story) if last - first > packets.ONE_GAP_S]
    for window in packets.windows([each for each in story.lost if not is_over_its_own_limit(story, excuses, each.at) or
                                   any(first <= each.at <= last for first, last in dark)]):
        first, last = window[0].at, window[-1].at
        if looks := [look["at"] for look in story.record.diary["status"]
                     if look["verdict"] == "healthy" and first + NOTICING_S < look["start"] and look["at"] < last - ARRIVING_S]:
            yield Violation("answers", "false_health", looks[0],
                            f"{len(looks)} looks called the site healthy, while {packets.describe(story, window)}")


def check_health_in_faults(record, excuses):
    """Nor is it while its customers have no reflector, or a path is too narrow for them."""
    for fault in excuses.injected:
        if set(fault["down"]) >= set(plan.REFLECTORS) or fault["what"] == "narrow_uplink":
            patches = [drain for drain in record.diary["drain"] if drain["machine"] in fault.get("side", []) and not drain["status"]]
            if looks := [look["at"] for look in record.diary["status"] if look["verdict"] == "healthy" and
                         fault["complete"] + PATH_SEARCH_S < look["start"] and look["at"] < fault["healed"] - 1 and
                         not any(drain["start"] < look["at"] < drain["at"] + PATH_SEARCH_S for drain in patches)]:
                yield Violation("answers", "false_health", looks[0],
                                f"{len(looks)} looks called the site healthy after {faults.describe(record, fault)}")


def check_shown(story, excuses):
    """A customer is not shown as serving while all its packets are lost, nor with a session that has long been over."""
    looks = [seen for seen in story.record.diary["shown"] if seen["customer"] == story.name]
    outages = [(first, last) for first, last in packets.outages(story)  # a flooder is served, though its data is shed
               if not any(fault.get("flooding") == story.name for fault in excuses.faults_at(first))]
    for seen, following in itertools.pairwise([*looks, {"not_before": story.record.end}]):
        answered = [look["at"] for look in story.record.diary["status"] if seen["at"] < look["start"] and look["at"] < following["not_before"]]
        for first, last in outages if seen["state"] == "serving" else []:
            if late := [at for at in answered if first + NOTICING_S < at < last - ARRIVING_S and not (
                    seen["established"] < seen["sessions"] and story.course.lacks_only_its_routers(at))]:
                yield Violation("answers", "false_state", late[0], f"{story.name} was shown as serving {late[-1] - first:.0f} s into an outage")
        for peer, first, last in story.course.own_absences() if seen["established"] == seen["sessions"] > 0 else []:
            if late := [at for at in answered if first + NOTICING_S < at < last - ARRIVING_S]:
                yield Violation("answers", "false_state", late[0], f"{story.name} was shown with its session to {peer}, {late[-1] - first:.0f} s after its end")


def check_health_in_delays(story, excuses):
    """No site is healthy while a change that it has acknowledged has not reached a router for seconds."""
    heard = next(changes for peer, changes in config.changes_heard(story) if peer == "bird")
    for write in (each for each in story.record.diary["write"] if each["outcome"] == "ok" and each["value"] and story.name in each["keys"]):
        arrived = next((at for at, value in heard if value >= write["value"]), story.record.end)
        if arrived - write["at"] > NOTICING_S and (looks := [
                look["at"] for look in story.record.diary["status"] if look["verdict"] == "healthy" and
                write["at"] + NOTICING_S < look["start"] and look["at"] < arrived - ARRIVING_S]):
            yield Violation("answers", "false_health", looks[0], f"{len(looks)} looks called the site healthy, while {story.name} lacked {write['value']}")
            return


def check_totals(record, excuses):
    """They outlive a leader, though not a loss of disks."""
    for earlier, later in itertools.pairwise(record.diary["counts"]):
        if any(later[each] < earlier[each] for each in ("moves", "repairs")) and not excuses.has_lost_writes(later["at"]):
            yield Violation("answers", "totals", later["at"], f"they went back from {earlier} to {later}")
    if diverged := next((look for look in record.diary["counts"] if look["copies_diverged"]), None):
        yield Violation("crashes", "diverged", diverged["at"], "a copy could not replay its owner's journal")


def check_placements(record, _):
    for look in record.diary["placements"]:
        if look["missed"] or look["extra"]:
            yield Violation("answers", "placements", look["at"], f"following the changes missed {look['missed']}, and kept {look['extra']} too many")


def breaks_protection(fault, seats):
    if "percent" in fault or fault["what"] == "full_disk":
        return False
    if fault["what"] == "cut_shadows_streams":
        return seats["shadow"] in fault["side"]
    links = {frozenset(link) for link in fault["cut"]}
    return (any(seats[seat] in fault["down"] for seat in ("gate", "standby", "owner", "shadow")) or
            any({seats[one], seats[other]} in links for one, other in SEAT_LINKS))


def check_protected(story, excuses):
    """A customer is not protected while one of its four nodes is down, or a host cannot talk to another of them."""
    looks = [seen for seen in story.record.diary["seats"] if seen["customer"] == story.name]
    for seen, following in itertools.pairwise([*looks, {"not_before": story.record.end}]):
        for fault in excuses.injected if seen["protected"] else []:
            since = max(seen["at"], fault.get("complete", fault["start"] + 1))
            until = min(following["not_before"], fault["healed"] - 1)
            if until - since > NOTICING_S and breaks_protection(fault, seen) and any(
                    since + NOTICING_S < look["start"] < until and excuses.has_controllers(look["start"])
                    for look in story.record.diary["status"]):
                yield Violation("answers", "false_protection", since,
                                f"{story.name} for {until - since:.0f} s after {faults.describe(story.record, fault)}")


def check_waiting(story, excuses):
    """When `perch apply --wait` exits 0, every peer has been sent the change, or a later one."""
    changes = list(config.changes_heard(story))
    for write in (each for each in story.record.diary["write"] if each.get("waited") and story.name in each["keys"]):
        due = write["at"] + ARRIVING_S
        if (excuses.allow_loss(story.customer, write["at"]) or excuses.allow_loss(story.customer, due) or
                any(-packets.RECONNECTING_S < due - at < 60 for _, at, _ in story.resets) or
                any(set(fault["down"]) & set(plan.REFLECTORS) for fault in excuses.faults_at(due))):
            continue
        for peer, heard in changes:
            if not any(at < due and value >= write["value"] for at, value in heard) and not any(
                    story.course.is_border_out(peer.split(",")[0], at) for at in (write["at"], due)):
                yield Violation("answers", "false_wait", write["at"], f"{peer} had not heard of {story.name}'s change {write['value']}")
                break


def check_narrow_gates(story, excuses):
    """No planned move takes a customer to an I/O node whose path is known to be too narrow for it."""
    looks = [seen for seen in story.record.diary["seats"] if seen["customer"] == story.name]
    for fault in (each for each in excuses.injected if each["what"] == "narrow_uplink"):
        for before, after in itertools.pairwise(looks):
            if (before["gate"] != after["gate"] in fault["side"] and not excuses.has_news(after["not_before"], after["at"]) and
                    fault["complete"] + PATH_SEARCH_S < after["at"] < fault["healed"] - 1):
                yield Violation("moves", "narrow_gate", after["at"], f"{story.name} was moved to {after['gate']}")


def check_patches(record, _):
    """It succeeds, and restarts each node once, and no two controllers together."""
    for patch in record.diary["patch"]:
        restarts = [each for each in record.diary["patched"] if patch["start"] < each["at"] < patch["at"] + 1]
        controllers = [each for each in restarts if each["machine"] in record.layout.controllers]
        if patch["status"] != 0:
            yield Violation("drains", "patch", patch["at"], f"it ended with {patch['status']}: {patch['said']}")
        elif (counts := collections.Counter(each["machine"] for each in restarts)) != collections.Counter(record.layout.nodes):
            yield Violation("drains", "patch", patch["at"], f"it restarted {dict(counts)}")
        for earlier, later in itertools.pairwise(controllers):
            if later["start"] < earlier["at"]:
                yield Violation("drains", "patch", later["start"], f"{earlier['machine']} and {later['machine']} were down together")
