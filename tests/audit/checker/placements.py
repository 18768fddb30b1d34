"""Where the API said that a customer was, and whether it called it protected."""

import collections
import functools
import itertools
import math

EPOCHS_IN_AN_ERA = 10_000_000

# In a move, either end may be the gate or the owner. The standby is not among the members, as two hosts and the
# controllers can replace a gate without it.
Spell = collections.namedtuple("Spell", "start end gates owners members standbys")


def begins_an_era(old, new):
    """Its first term skips ahead, and so hides none."""
    return new["epoch"] // EPOCHS_IN_AN_ERA > old["epoch"] // EPOCHS_IN_AN_ERA and new["epoch"] % EPOCHS_IN_AN_ERA < 8


def spells(looks, layout):
    """Each runs from the last look before it to the first one after."""
    for seen, following in zip(looks, looks[1:] + [None]):
        gates, owners = ({seen[seat], seen["move"]["to"] if seen["move"]["what"] == seat else None} - {None}
                         for seat in ("gate", "owner"))
        yield Spell(seen["not_before"], following["at"] if following else math.inf, gates, owners,
                    gates | owners | {seen["shadow"], *seen["holders"]} - {None}, {seen["standby"]} - {None})
    # A term has two epochs, and two more for its standby. If one came and went between two looks, it may have been anywhere.
    for old, new in itertools.pairwise(looks):
        if old["epoch"] // 2 * 2 + (4 if old["standby"] else 2) < new["epoch"] and not begins_an_era(old, new):
            yield Spell(new["not_before"], new["at"], set(layout.io_nodes), set(layout.hosts), set(layout.forwarders), set())


class Placements:
    def __init__(self, record, customer):
        self._edge = record.layout.edge_of(customer)
        self._looks = [seen for seen in record.diary["seats"] if seen["customer"] == customer.name]
        self._spells = list(spells(self._looks, record.layout))
        self._during = functools.lru_cache(64)(self._during)

    def _during(self, start, end):
        return [spell for spell in self._spells if spell.start <= end and start <= spell.end]

    def gates(self, start, end):
        return set().union(*(spell.gates for spell in self._during(start, end)))

    def owners(self, start, end):
        return set().union(*(spell.owners for spell in self._during(start, end)))

    def members(self, start, end):
        """The machines that had any part in it meanwhile."""
        return {self._edge}.union(*(spell.members for spell in self._during(start, end)))

    def standbys(self, start, end):
        return set().union(*(spell.standbys for spell in self._during(start, end)))

    def is_on_path(self, fault, start, end):
        """Whether it hit a machine or a link that the packets crossed. A link between two gates, or two hosts, is none."""
        for spell in self._during(start, end):
            ends = spell.owners | {self._edge}
            if not (spell.gates | ends).isdisjoint(fault["down"]) or any(
                    a in spell.gates and b in ends or b in spell.gates and a in ends for a, b in fault["cut"]):
                return True
        return False

    def settled_seats(self, start, end):
        """Who had each seat, if no look meanwhile showed a change or a move."""
        if len(self._during(start, end)) == 1:
            seen = next((seen for seen in reversed(self._looks) if seen["not_before"] <= end), None)
            return seen if seen and not seen["move"]["what"] else None
        return None

    def was_protected(self, at):
        """By the API's last word before then."""
        return next((bool(seen["protected"] and seen["standby"]) for seen in reversed(self._looks) if seen["at"] < at), False)
