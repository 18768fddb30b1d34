"""What peers were told, and what they held."""

import bisect
import collections
import itertools
import math

from .. import plan
from . import policies, wire
from .record import Violation
from .sessions import RELEARNING_S

DEAD_ROUTE_S = 120
CLOSING_S = 10  # docs/tcp.md
BURST_S = 0.1
STALE_VIEW_S = 3  # a deposed leader may answer for so long
LOOK_S = 2  # between two looks at the reflectors, at most


def check_bytes(story, _):
    for peer, connections in story.connections.items():
        for stream in (each.streams[True] for each in connections if True in each.streams):
            for segment, offset in stream.conflicts[:1]:
                yield Violation("one_owner", "same_bytes", segment.at, f"{story.name} sent {peer} byte {offset} again, changed")
            if stream.broken:
                yield Violation("one_owner", "same_bytes", stream.broken, f"{story.name} sent {peer} what is not BGP")


def kept_its_epoch(story, start, end):
    """A change may have come at any time since the last look that did not show it."""
    looks = [seen for seen in story.record.diary["seats"] if seen["customer"] == story.name]
    return not any(before["epoch"] != after["epoch"] and after["not_before"] < end and start < after["at"]
                   for before, after in itertools.pairwise(looks))


def check_epochs(story, _):
    """A customer that is called protected is not so under an epoch lower than one that it has had."""
    looks = [seen for seen in story.record.diary["seats"] if seen["customer"] == story.name]
    highest, lower_since = 0, math.inf
    for seen, last_shown in zip(looks, [each["not_before"] for each in looks[1:]] + [story.record.end]):
        highest = max(highest, seen["epoch"])
        lower_since = min(lower_since, seen["at"]) if seen["epoch"] < highest else math.inf
        if seen["protected"] and last_shown > lower_since + STALE_VIEW_S:
            yield Violation("one_owner", "epochs", lower_since, f"{story.name} went back from {highest} to {seen['epoch']}")
            return


def is_a_lost_goodbye(story, old, new, late_at):
    """The rest of a session that its one owner had closed, and whose first sending was lost inside the site."""
    stream = old.streams[True]
    closed_at = min((at for at, how in old.closings if how == "FIN from Perch"), default=math.inf)
    if stream.messages[-1].type != wire.NOTIFICATION or closed_at > late_at + BURST_S or not stream.ends_at_its_fin():
        return False
    if late_at > new.established + CLOSING_S:  # one owner would have given up on it by now
        return False
    if closed_at < new.established:  # which proves that all before the FIN had been written by then
        return True
    last_in_time = max(message.at for message in stream.messages if message.at < late_at)
    return kept_its_epoch(story, last_in_time - CLOSING_S, late_at + 1)


def check_one_voice(story, _):
    """Once Perch has a new session with a peer, only a second owner could say anything new on the old one."""
    for peer, sessions in story.sessions.items():
        for old, new in itertools.pairwise(sessions):
            late = [message for message in old.streams[True].messages
                    if message.at > new.established and message.type != wire.NOTIFICATION]
            if late and not is_a_lost_goodbye(story, old, new, late[0].at):
                yield Violation("one_owner", "one_voice", late[0].at,
                                f"{story.name} with {peer}: {len(late)} messages on a session that had been replaced")


def check_resets(story, excuses):
    for peer, at, how in story.resets:
        if not story.course.may_reset(peer, at):
            crash = any(set(fault["down"]) & set(story.record.layout.forwarders) for fault in excuses.faults_at(at, 9))
            yield Violation("crashes" if crash else "moves", "reset", at, f"{story.name} with {peer}: {how}")


def check_updates(story, _):
    """Only the customer's own routes; and a route that never changes is sent once, unless a session was reset.

    One that was rightly withdrawn may be sent once more, when a router has come back.
    """
    changing = f"172.{16 + story.customer.index}.", "198."
    for peer, sessions in story.updates.items():
        steady = story.customer.routes_for(peer)
        for updates in sessions:
            sent, taken_back = set(), set()
            for update in updates:
                if stray := [prefix for prefix in update.announced if prefix not in steady and not prefix.startswith(changing)]:
                    yield Violation("one_owner", "stray_route", update.at, f"{story.name} to {peer}: {stray[:3]}")
                needless = sent.intersection(update.announced) - {plan.TAGGED}
                if needless & taken_back and story.course.is_relearning(update.at):
                    needless -= taken_back
                taken_back.difference_update(update.announced)
                if (gone := steady.intersection(update.withdrawn)) and story.course.may_withdraw(update.at):
                    taken_back |= gone
                if needless and update.at > story.record.start and not any(-10 < update.at - at < RELEARNING_S
                                                                           for _, at, _ in story.resets):
                    yield Violation("moves", "unexplained_update", update.at, f"{story.name} to {peer}: {sorted(needless)[:3]}")
                sent.update(steady.intersection(update.announced))


def withdrawals(story, excuses):
    """Each time that a steady route was taken from a peer: outright, or by an End-of-RIB that came before it."""
    for peer, sessions in story.updates.items():
        steady = story.customer.routes_for(peer)
        for updates in sessions:
            unsent, ends_of_rib = set(steady), 0
            for update in updates:
                unsent.difference_update(update.announced)
                ends_of_rib += (is_empty := not update.announced and not update.withdrawn)
                gone = steady.intersection(update.withdrawn)
                if (gone or is_empty) and story.course.may_border_withdraw(peer if peer in plan.REFLECTORS else None, update.at):
                    continue
                if gone and not (gone <= plan.FIXED_ROUTES["far"] and story.course.may_lack_the_far_route(update.at)):
                    yield update.at, f"{story.name} withdrew {min(gone)} from {peer}"
                elif ends_of_rib == 2 and is_empty and unsent and not (  # one for each family
                        unsent <= plan.FIXED_ROUTES["far"] and story.course.lacks_both_borders(update.at)):
                    yield update.at, f"{story.name} sent {peer} End-of-RIB before {min(unsent)}"
    for look in story.record.of_edge("reflector", story.customer):
        if f"{story.identity['rd']} 10.1.0.0/24" not in look["routes"] and not (
                excuses.has_lost(look["name"], look["at"]) or story.course.may_border_withdraw(look["name"], look["at"])):
            hung_up = story.course.has_hung_up_on_a_new_session(look["name"], look["at"])
            yield look["at"], f"{look['name']} had {'closed a new session and ' * hung_up}lost {story.name}'s routes"


def check_withdrawals(story, excuses):
    told = set()
    for at, what in withdrawals(story, excuses):
        if at > story.record.start and int(at) not in told and not story.course.may_withdraw(at):
            told.add(int(at))
            yield Violation("crashes", "withdrawal", at, what)


def last_vouched_for(story, peer):
    """Gives, for a prefix and a time, Perch's last word by then on the latest session that had announced that prefix.

    So a replacement that keeps a new session alive does not make the routes of the old one any younger.
    """
    announcements, spoke = collections.defaultdict(list), []
    for number, (session, updates) in enumerate(zip(story.sessions[peer], story.updates[peer])):
        spoke.append([message.at for message in session.streams[True].messages])
        for update in updates:
            for prefix in update.announced:
                announcements[prefix].append((update.at, number))

    def when(prefix, at):
        times = spoke[max((number for sent, number in announcements[prefix] if sent <= at), default=0)]
        return times[bisect.bisect(times, at) - 1]

    return when


def dead_route_ages(story):
    """For each time that a reflector was seen to hold a route: how long it had been dead, when, and what it was."""
    withdrawn = {entry["prefix"]: entry["at"] for entry in story.record.of_edge("withdrawn", story.customer)}
    for name in plan.REFLECTORS:
        # A border that lives makes the routes of a dead sandbox no younger.
        vouchers = [last_vouched_for(story, peer) for peer in [name, plan.BORDER_OF[name].name][:1 + story.has_borders]]
        looks = [look for look in story.record.of_edge("reflector", story.customer) if look["name"] == name]
        for look, following in zip(looks, looks[1:] + looks[-1:]):
            # A reflector that is too busy to answer has withdrawn nothing meanwhile.
            held_until = max(look["start"], following["at"] - LOOK_S)
            for rd, prefix in map(str.split, look["routes"]):
                if rd == story.identity["rd"]:
                    died = min(*(when(prefix, max(held_until, look["at"])) for when in vouchers), withdrawn.get(prefix, held_until))
                    yield held_until - died, held_until, f"{name} held {story.name}'s {prefix}"


def check_dead_routes(story, _):
    age, at, what = max(dead_route_ages(story))
    if age > DEAD_ROUTE_S:
        yield Violation("crashes", "dead_route", at, f"{what}, dead for {age:.0f} s")


def check_storms(record):
    for storm in record.diary["storm"]:
        if not storm["was_there"]:
            yield Violation("audit", "substance", storm["at"], "the record lacks the route that a storm was to hold up")
        if storm["lost_a_session"]:
            yield Violation("isolation", "storm", storm["at"], "a router lost its session in a storm of updates")
        if (age := storm["held_until"] - storm["withdrawn"]) > DEAD_ROUTE_S:
            yield Violation("isolation", "storm", storm["at"], f"a reflector held a withdrawn route for {age:.0f} s of another router's storm")


def check_final_tables(story, _):
    end = story.record.of_edge("end", story.customer)[0]
    stored = (end["stored"] or {}).get(story.name, -1)
    for peer, held in end["tables"][story.name].items():
        churned = end["churned"][story.name] if peer != "bird" else []
        wanted = story.customer.routes_for(peer) | {plan.marker(stored), *churned}
        if wanted != set(held):
            yield Violation("crashes", "final_tables", end["at"], f"{story.name} at {peer}: lacks "
                            f"{sorted(wanted - set(held))[:5]}, and should not have {sorted(set(held) - wanted)[:5]}")
        if peer != "bird" and (tag := max(policies.tags(story, peer), default=(0, None))[1]) != stored:
            yield Violation("config", "final_tables", end["at"], f"{story.name} last sent {peer} policy {tag}, not {stored}")
