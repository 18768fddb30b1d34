"""Adds up what the machines noted, and what was done to them from outside, into whole faults."""

import bisect
import collections
import itertools
import math

from .. import plan

SETTLING_S = 2
LIGHT_LOSS_PERCENT = 5
STARVED_S, STARVED_WITHIN_S = 0.3, 0.5  # an owner is given up after 400 ms of silence


def scheduled(record):
    healed = {(entry["episode"], entry["number"]): entry["at"] for entry in record.diary["healed"]}  # the last machine's stands
    shares = collections.defaultdict(list)
    for entry in record.diary["fault"]:
        shares[entry["episode"], entry["number"]].append(entry)
    for step, entries in shares.items():
        fault = entries[0] | {"start": min(each["start"] for each in entries),
                              "complete": entries[-1]["at"], "healed": healed.get(step, entries[-1]["at"]),
                              "down": [name for each in entries for name in each.get("down", [])],
                              "cut": [tuple(link) for each in entries for link in each.get("cut", [])]}
        # Cut off from all by all, a node has failed as cleanly as if it had been switched off. A light loss is no worse.
        is_one_failure = fault["what"] == "isolate" or fault.get("percent", 100) <= LIGHT_LOSS_PERCENT
        if is_one_failure and [each["side"] for each in entries] == [fault["side"]] * len(record.layout.nodes):
            fault |= {"down": fault["side"], "cut": []}
        yield fault


def from_outside(record):
    def names(machines):
        return [record.layout.machines[each] if isinstance(each, int) else each for each in machines]

    for told in record.outside:
        sides = [names(side) for side in told.get("partition", [])]
        pairs = (itertools.combinations if told.get("one_way") else itertools.permutations)(sides, 2)
        yield {"what": "outside partition" if sides else "power loss", "side": sides[:1], "start": told["at"],
               "healed": told["at"] + told["for_s"], "down": names(told.get("power_loss", [])),
               "cut": [link for pair in pairs for link in plan.links_between(*pair)]} | (
                   {"complete": told["complete"]} if "complete" in told else {})


def injected(record):
    """Each lasts until the operator has seen the site well again. The leader's view is up to a second behind."""
    looks = record.diary["well"]
    asked = [look["start"] for look in looks]
    for fault in sorted([*scheduled(record), *from_outside(record)], key=lambda each: each["start"]):
        first = bisect.bisect(asked, fault["healed"] + 1)
        well = looks[first]["at"] if first < len(looks) else math.inf
        yield fault | {"well": well, "end": well + SETTLING_S}


def stalls(record):
    """Without the silence of a machine that had no power, which is a fault already."""
    outages = [fault for fault in from_outside(record) if "complete" in fault]
    return [stall for stall in record.diary["stall"] if not (stall["how"] == "was silent" and any(
        stall["node"] in fault["down"] and stall["at"] - stall["for_s"] < fault["healed"] and fault["start"] < stall["at"]
        for fault in outages))]


def starvations(record):
    by_witness = collections.defaultdict(list)
    for stall in stalls(record):
        by_witness[stall["machine"], stall["node"]].append(stall)
    for (_, node), seen in by_witness.items():
        for n, stall in enumerate(seen):
            near = [each for each in seen[max(0, n - 20):n + 1] if each["at"] > stall["at"] - STARVED_WITHIN_S]
            if (total := sum(each["for_s"] for each in near)) >= STARVED_S:
                yield {"what": stall["how"], "down": [node], "cut": [], "end": stall["at"] + SETTLING_S,
                       "start": stall["at"] - max(total + 0.1, STARVED_WITHIN_S)}


def starved_seconds(record):
    return len({second for each in starvations(record) for second in range(int(each["start"]), int(each["end"]))})


def describe(record, fault):
    where = fault["down"] or fault.get("side") or fault["cut"]
    return f"{fault['what']} {where if len(where) < 6 else f'{len(where)} nodes'} at {record.clock(fault['start'])}"
