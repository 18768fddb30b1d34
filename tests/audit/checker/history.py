"""What the site said of its own past, against the record: followed events, incidents, and a patch's report."""

import itertools
from collections.abc import Iterator
from typing import Any

from .. import plan
from .excuses import HOLD_S, Excuses
from .placements import Placements
from .record import Record, Violation
from .story import Story

Entry = dict[str, Any]

EFFECTS = ["lost_protection", "failed_over", "was_down", "lost_sessions", "is_down"]
KEPT_INCIDENTS = 10
REPORTING_S = 2  # a change of a session takes this long to be listed
DATING_S = 10  # a new leader dates an outage from its predecessor's last word, and allows for their clocks


def has_one_build(record: Record) -> bool:
    """Another may be of a release that promised less."""
    return len({build for look in record.diary["nodes"] for build in look["build"]}) <= 1


def are_clocks_right(excuses: Excuses) -> bool:
    return not any("clock" in fault["what"] for fault in excuses.injected)


def own_resets(story: Story) -> list[tuple[str, float]]:
    """Those of a border's sessions are not the customer's."""
    return [(peer, at) for peer, at, _ in story.resets if not (story.has_borders and peer in plan.REFLECTORS)]


def has_kept_its_sessions(story: Story) -> bool:
    return not story.resets and all(len(sessions) == 1 for sessions in story.sessions.values())


def check_followed_events(record: Record, _: Excuses) -> Iterator[Violation]:
    pages = record.diary["followed"]
    if not has_one_build(record) or not pages:
        return
    followed = [event | {"at": page["at"]} for page in pages for event in page["events"]]
    for earlier, later in itertools.pairwise(followed):
        if later["sequence"] <= earlier["sequence"]:
            yield Violation("seeing", "events", later["at"], f"a follower got {later} after {earlier}")
    if any(page["has_gap"] for page in pages):
        return
    caught_up = max((page["start"] for page in pages if not page["later"]), default=0)
    by_number = {event["sequence"]: event for event in followed}
    # Sessions that change alike are one event, which gets a new number as it grows.
    latest = {(event.get("customer"), event["kind"]): event["sequence"] for event in followed}
    for look in (each for each in record.diary["listed"] if each["at"] < caught_up):
        for event in (each for each in look["events"] if each["sequence"] > pages[0]["after"]):
            has_grown = "peer" in event and latest.get((event["customer"], event["kind"]), 0) > event["sequence"]
            told = by_number.get(event["sequence"])
            if not (event.items() <= told.items() if told else has_grown):
                yield Violation("seeing", "events", look["at"], f"{event} was listed, and a follower got {told}")
    for drain in record.diary["drain"]:
        is_judged = drain["status"] == 0 and pages[0]["at"] < drain["start"] and drain["at"] < caught_up
        is_first = drain is next(each for each in record.diary["drain"] if each["machine"] == drain["machine"])
        if is_judged and is_first and not any(
                event["kind"] == "drain" and event["message"] == drain["machine"] for event in followed):
            yield Violation("seeing", "events", drain["at"], f"a follower got no event of {drain['machine']}'s drain")


def check_followed_resets(story: Story, _: Excuses) -> Iterator[Violation]:
    """A session that has been replaced by the next has ended for the sandbox too."""
    diary = story.record.diary
    if not has_one_build(story.record) or any(page["has_gap"] for page in diary["followed"]):
        return
    caught_up = max((page["start"] for page in diary["followed"] if not page["later"]), default=0)
    well = max((look["start"] for look in diary["well"] if look["at"] + REPORTING_S < caught_up), default=0)
    told = [page["at"] for page in diary["followed"] for event in page["events"]
            if event.get("customer") == story.name and event["kind"] in ("bgp_down", "state_lost")]
    for peer, at in own_resets(story):
        starts = [session.established for session in story.sessions[peer]]
        began = max((start for start in starts if start < at), default=0)
        is_judged = any(at <= start < well for start in starts) and diary["followed"][0]["at"] + HOLD_S < at
        if is_judged and not any(began < read for read in told):
            yield Violation("seeing", "events", at, f"{story.name}'s session to {peer} ended, and no follower was told")


def rewritten(before: Entry, after: Entry) -> Iterator[str]:
    """An incident may learn of more harm, but never of less."""
    rows = {row["customer"]: row for row in after["customers"]}
    for old in before["customers"]:
        new = rows.get(old["customer"])
        if not new or new["sessions_lost"] < old["sessions_lost"] or old["effect"] != "is_down" and (
                EFFECTS.index(new["effect"]) < EFFECTS.index(old["effect"]) or
                new.get("outage_s", 0) < old.get("outage_s", 0)):
            yield f"{old} became {new}"


def check_incidents_stay(record: Record, _: Excuses) -> Iterator[Violation]:
    for earlier, later in itertools.pairwise(record.diary["incidents"] if has_one_build(record) else []):
        by_start = {incident["unix_ms"]: incident for incident in later["incidents"]}
        for incident in earlier["incidents"]:
            if same := by_start.get(incident["unix_ms"]):
                for change in rewritten(incident, same):
                    yield Violation("seeing", "incidents", later["at"], f"of {incident['causes']}, {change}")
            elif len(by_start) < KEPT_INCIDENTS:
                yield Violation("seeing", "incidents", later["at"], f"{incident['causes']} is gone, or has a new date")


def rows_of(name: str, look: Entry) -> Iterator[Entry]:
    """Each with the latest time at which its incident can have ended."""
    for incident in look["incidents"]:
        ended = look["at"] - incident["age_s"] + incident["duration_s"]
        yield from (row | {"ended": ended} for row in incident["customers"] if row["customer"] == name)


def check_incidents_happened(story: Story, excuses: Excuses) -> Iterator[Violation]:
    record = story.record
    well = [record.start] + [look["at"] for look in record.diary["well"]]
    longest_s = max((later - earlier for earlier, later in itertools.pairwise(well)), default=0)
    for look in record.diary["incidents"] if has_one_build(record) else []:
        unwell_s = max(longest_s, look["at"] - well[-1])
        for row in rows_of(story.name, look):
            if row["sessions_lost"] and row["ended"] > record.start and has_kept_its_sessions(story):
                yield Violation("seeing", "incidents", look["at"], f"{row}, but no router saw a session end")
                return
            if row.get("outage_s", 0) > unwell_s + DATING_S and are_clocks_right(excuses):
                yield Violation("seeing", "incidents", look["at"], f"{row}, but no trouble outlasted {unwell_s:.0f} s")
                return


def check_incidents_tell(story: Story, excuses: Excuses) -> Iterator[Violation]:
    """Whoever had its gate or its owner killed felt that; with both its hosts, it lost the sessions that ended."""
    diary = story.record.diary
    if not has_one_build(story.record) or not are_clocks_right(excuses):
        return
    placements = Placements(story.record, story.customer)
    for fault in (each for each in excuses.injected if each["what"].startswith("kill")):
        seats = placements.settled_seats(fault["start"] - 1, fault["start"] - 0.5)
        look = next((each for each in diary["incidents"] if each["start"] > fault["end"] + REPORTING_S), None)
        if not seats or not look or {seats["gate"], seats["owner"]}.isdisjoint(fault["down"]):
            continue
        if any(event["kind"] in ("handover", "moved") and event.get("customer") == story.name and
               event["what"] != "shadow" and not set(fault["down"]).isdisjoint(event["message"].split())
               for page in diary["followed"] if fault["start"] - 1 < page["at"] < look["at"]
               for event in page["events"]):
            continue  # it may have left just in time
        has_lost_state = {seats["owner"], seats["shadow"]} <= set(fault["down"]) and any(
            fault["start"] < at < fault["well"] for _, at in own_resets(story))
        least = "lost_sessions" if has_lost_state else "failed_over"
        rows = [row for row in rows_of(story.name, look) if row["ended"] > fault["start"] - REPORTING_S]
        if not any(EFFECTS.index(row["effect"]) >= EFFECTS.index(least) for row in rows):
            yield Violation("seeing", "incidents", fault["start"], f"{story.name} had at least {least}, but has {rows}")


def check_patch_totals(record: Record, _: Excuses) -> Iterator[Violation]:
    def moves_between(first: list[Entry], last: list[Entry]) -> int | None:
        return last[0]["moves"] - first[0]["moves"] if first and last else None

    counts = record.diary["counts"]
    for patch in (each for each in record.diary["patch"] if each.get("report")):
        restarts = [each for each in record.diary["patched"] if patch["start"] < each["start"] < patch["at"]]
        said, restarted = patch["report"]["patched"], len({each["machine"] for each in restarts})
        if said != restarted:
            yield Violation("patching", "patch_report", patch["at"], f"it reported {said} nodes of {restarted}")
            continue
        inside = [each for each in counts if restarts[0]["start"] < each["start"] and each["at"] < restarts[-1]["at"]]
        least = moves_between(inside[:1], inside[-1:]) or 0
        most = moves_between([each for each in counts if each["at"] < patch["start"]][-1:],
                             [each for each in counts if each["start"] > patch["at"]])
        moves = patch["report"]["sites"][0]["moves"]
        if moves < least or most is not None and moves > most:
            yield Violation("patching", "patch_report", patch["at"], f"it reported {moves} moves, of {least} to {most}")


def check_patch_resets(story: Story, _: Excuses) -> Iterator[Violation]:
    diary = story.record.diary
    for patch in (each for each in diary["patch"] if each.get("report")):
        site = patch["report"]["sites"][0]
        said = sum(site[key].get(story.name, 0) for key in ("resets_by_routers", "resets_by_operators", "other_resets"))
        first = min((each["start"] for each in diary["patched"] if each["start"] > patch["start"]), default=patch["at"])
        least = sum(first < at < patch["at"] - HOLD_S for _, at in own_resets(story))
        if said < least or said and has_kept_its_sessions(story):
            yield Violation("patching", "patch_report", patch["at"],
                            f"it reported {said} resets of {story.name}, whose routers saw {least}")


OF_THE_SITE = [check_followed_events, check_incidents_stay, check_patch_totals]
OF_A_CUSTOMER = [check_followed_resets, check_incidents_happened, check_incidents_tell, check_patch_resets]
