"""What peers were told, and what they held."""

import bisect
import collections
import itertools

from .. import plan
from . import wire
from .record import Violation

DEAD_ROUTE_S = 120
RELEARNING_S = 40
LOOK_S = 2  # between two looks at the reflectors, at most
PLACE_OF_PEER = {"10.0.1.2": "bird", "10.0.2.2": "frr"}  # the reflectors stand for "far"


def name(record, connection):
    customer = record.customer_of(connection)
    return f"{customer.name if customer else connection.sandbox[0]} with {connection.peer[0]}"


def check_bytes(record):
    for connection in record.connections:
        if stream := connection.streams.get(True):
            for segment, offset in stream.conflicts[:1]:
                yield Violation("one_owner", "same_bytes", segment.at,
                                f"{name(record, connection)}: byte {offset} was sent again by {segment.gate}, and differed")
            if stream.broken:
                yield Violation("one_owner", "same_bytes", stream.broken, f"{name(record, connection)}: this is not BGP")


def check_one_voice(record):
    """Once Perch has a new session with a peer, only a second owner could say anything new on the old one."""
    for connections in record.sessions.values():
        for old, new in zip(connections, connections[1:]):
            late = [message for message in old.streams[True].messages
                    if message.at > new.established and message.type != wire.NOTIFICATION]
            if late:
                yield Violation("one_owner", "one_voice", late[0].at,
                                f"{name(record, old)}: {len(late)} messages on a session that had been replaced")


def resets(record):
    for (customer, _), connections in record.sessions.items():
        for connection, successor in zip(connections, connections[1:] + [None]):
            ends = [connection.ended, successor and (successor.established, "a new session")]
            if (end := min(filter(None, ends), default=None)) and record.begin["at"] < end[0] < record.end["at"]:
                yield customer, connection, *end


def check_resets(record, excuses):
    for customer, connection, at, how in resets(record):
        if not excuses.allow_reset(customer, at):
            faults = [fault for fault in excuses.faults_at(at, before_s=9) if set(fault.get("down", [])) - set(plan.CONTROLLERS)]
            yield Violation("crashes" if faults else "moves", "reset", at, f"{name(record, connection)}: {how}")


def routes_for(customer, place):
    return set().union(*(customer.steady_routes(other) for other in plan.PLACES if other != place))


def check_updates(record):
    """Only the customer's own routes; and a route that never changes is sent once, unless a session was reset."""
    reset_times = collections.defaultdict(list)
    for customer, _, at, _ in resets(record):
        reset_times[customer].append(at)
    for (customer, peer), connections in record.sessions.items():
        steady, churned = routes_for(customer, PLACE_OF_PEER.get(peer, "far")), f"172.{16 + customer.index}."
        for connection in connections:
            sent = set()
            for at, announced, _ in record.updates[id(connection)]:
                if stray := [prefix for prefix in announced if prefix not in steady and not prefix.startswith((churned, "198."))]:
                    yield Violation("one_owner", "stray_route", at, f"{name(record, connection)}: {stray[:3]}")
                needless = sent.intersection(announced)
                if needless and at > record.begin["at"] and not any(-10 < at - reset < RELEARNING_S
                                                                    for reset in reset_times[customer]):
                    yield Violation("moves", "unexplained_update", at, f"{name(record, connection)}: {sorted(needless)[:3]}")
                sent |= steady.intersection(announced)


def withdrawals(record):
    """Each time that a steady route was taken from a peer: outright, or by an End-of-RIB that came before it."""
    for (customer, peer), connections in record.sessions.items():
        steady = routes_for(customer, PLACE_OF_PEER.get(peer, "far"))
        for connection in connections:
            unsent, ends_of_rib = set(steady), 0
            for at, announced, withdrawn in record.updates[id(connection)]:
                unsent.difference_update(announced)
                ends_of_rib += not announced and not withdrawn
                if gone := steady.intersection(withdrawn):
                    yield customer, at, f"{name(record, connection)}: withdrew {min(gone)}"
                elif ends_of_rib == 2 and not announced and not withdrawn and unsent:  # one for each family
                    yield customer, at, f"{name(record, connection)}: End-of-RIB before {min(unsent)}"
    for look, customer in itertools.product(record.diary["reflector"], plan.CUSTOMERS):
        if f"{record.begin['identities'][customer.name]['rd']} 10.1.0.0/24" not in look["routes"]:
            yield customer, look["at"], f"the {look['name']} reflector had lost {customer.name}'s routes"


def check_withdrawals(record, excuses):
    told = set()
    for customer, at, what in withdrawals(record):
        if at > record.begin["at"] and (customer, int(at)) not in told and not excuses.allow_withdrawal(customer, at):
            told.add((customer, int(at)))
            yield Violation("crashes", "withdrawal", at, what)


def last_words(record, customer, peer):
    return sorted(message.at for connection in record.sessions[customer, peer]
                  for message in connection.streams[True].messages)


def dead_route_ages(record):
    """For each time that a reflector was seen to hold a route: how long it had been dead, when, and what it was."""
    withdrawn = {entry["prefix"]: entry["at"] for entry in record.diary["withdrawn"]}
    by_rd = {record.begin["identities"][each.name]["rd"]: each for each in plan.CUSTOMERS}
    for kind, address in plan.REFLECTORS.items():
        spoke = {rd: last_words(record, customer, address) for rd, customer in by_rd.items()}
        looks = [look for look in record.diary["reflector"] if look["name"] == kind]
        for look, following in zip(looks, looks[1:] + looks[-1:]):
            # A reflector that is too busy to answer has withdrawn nothing meanwhile.
            held_until = max(look["start"], following["at"] - LOOK_S)
            for rd, prefix in map(str.split, look["routes"]):
                if rd in by_rd:
                    died = min(spoke[rd][bisect.bisect(spoke[rd], held_until) - 1], withdrawn.get(prefix, held_until))
                    yield held_until - died, held_until, f"the {kind} reflector held {by_rd[rd].name}'s {prefix}"


def check_dead_routes(record):
    age, at, what = max(dead_route_ages(record))
    if age > DEAD_ROUTE_S:
        yield Violation("crashes", "dead_route", at, f"{what}, dead for {age:.0f} s")


def check_final_tables(record):
    stored = record.diary["read"][-1]["values"]
    for customer in plan.CUSTOMERS:
        marker, churned = {plan.marker(stored[customer.name])}, set(record.end["churned"][customer.name])
        for daemon, held in record.end["tables"][customer.name].items():
            wanted = routes_for(customer, daemon if daemon in plan.PLACES else "far") | marker
            wanted |= set() if daemon == "bird" else churned
            if wanted != set(held):
                yield Violation("crashes", "final_tables", record.end["at"], f"{customer.name} at {daemon}: lacks "
                                f"{sorted(wanted - set(held))[:5]}, and should not have {sorted(set(held) - wanted)[:5]}")
