"""The operator's part: stores the first config, plays clients and an intruder, and notes where customers are."""

import json
import time
from urllib.parse import urlencode

from .. import plan
from . import crowd, documents, leaf
from .chores import Chores, insist, sleep_until, wait_for
from .clients import Client
from .history import Historian
from .intruder import Intruder
from .latecomer import Latecomer
from .members import compare_members
from .schedule import has
from .tokens import revoke_before_each_loss
from .trials import Trials


class Watcher:
    def __init__(self, part):
        self._part, self._seats, self._shown, self._copy, self._cursor = part, {}, {}, {}, None
        self._last_asked, self._last_well = 0, time.time()

    def note_seats(self):
        """Only changes are written, each with the time of the last look that did not show it."""
        asked = time.time()
        if not (customers := self._part.api.customers()):
            return
        for name in customers.keys() - plan.PAPER:
            seats = {fact: customers[name][fact] for fact in ("gate", "owner", "shadow", "holders", "epoch", "protected")}
            seats["standby"] = customers[name].get("standby")
            seats["move"] = {fact: customers[name].get("move", {}).get(fact) for fact in ("what", "to")}
            if seats != self._seats.get(name):
                self._seats[name] = seats
                self._part.diary.write("seats", customer=name, not_before=self._last_asked, **seats)
            shown = {fact: customers[name][fact] for fact in ("state", "established", "sessions")}
            if shown != self._shown.get(name):
                self._shown[name] = shown
                self._part.diary.write("shown", customer=name, not_before=self._last_asked, **shown)
        self._last_asked = asked

    def note_totals(self):
        asked = time.time()
        if totals := self._part.api.get("moves"):
            self._part.diary.write("counts", start=asked, **{each: totals[each] for each in ("moves", "repairs", "copies_diverged")})

    def follow_placements(self):
        """The whole list differs from a copy that is kept by `since` only in what the next request brings."""
        api = self._part.api
        whole = api.get("placements")
        if not (news := api.get(f"placements?{urlencode({'since': self._cursor})}" if self._cursor else "placements")):
            return
        changed = {each["name"]: each for each in news["customers"]}
        if whole and not news["whole"]:
            missed = [each for each in whole["customers"] if each["name"] not in changed and each != self._copy.get(each["name"])]
            self._part.diary.write("placements", missed=missed[:3], extra=len(self._copy.keys() - {each["name"] for each in whole["customers"]}))
        self._cursor, self._copy = news["cursor"], ({} if news["whole"] else self._copy) | changed

    def note_health(self):
        asked = time.time()
        if self._part.api.is_well():
            self._last_well = asked
            self._part.diary.write("well", start=asked)
        return self._last_well == asked

    def note_status(self):
        asked = time.time()
        if (status := self._part.api.get("status")).get("leader"):
            self._part.diary.write("status", start=asked, verdict=status["verdict"], generation=status["generation"],
                                   controllers=status["controllers"]["ready"])

    def note_load(self):
        api = self._part.api
        if lab := api.get("customers?search=load-").get("customers"):
            self._part.diary.write("load", customers=len(lab), **{
                figure: sum(each.get(figure, 0) for each in lab) for figure in ("routes", "established", "packets_per_s")})
        nodes = api.get("nodes").get("nodes", [])
        self._part.diary.write("nodes", **{fact: sorted({each[fact] for each in nodes if each.get(fact)}) for fact in ("build", "fast_path")})
        if time.time() > self._last_well + 10:
            self._part.diary.write("unwell", status=api.get("status"), customers=api.customers(), nodes=[
                node for node in nodes if node["role"] == "controller"])


def store_first_config(part):
    def site_of_the_lab():
        return part.api.get("customers?search=load-").get("customers") and part.api.get("site", 3).get("config")

    site = insist(site_of_the_lab, 300, "the lab to store its site") if part.kit.with_lab else documents.SITE
    if part.kit.with_borders:
        site = documents.behind_borders(site)
    if part.kit.with_evpn:
        site = site | {"evpn": leaf.site_config(part.layout)}
    keys = [each.name for each in part.layout.customers] + plan.PAPER
    customers = documents.change(part.layout, keys, 0)["customers"] + [documents.guest(part.layout)]
    if any(has(episode, "storm") for episode in part.schedule.episodes):
        customers.append(documents.stormy(part.layout))
    if part.kit.with_crowd:
        customers += crowd.customers(part.layout)
    text = json.dumps({"site": documents.site(part.layout, site), "customers": customers})
    start = time.time()
    if not wait_for(lambda: not part.api.perch("apply", "-f", "-", text=text).returncode, 120):
        raise RuntimeError(part.api.perch("apply", "-f", "-", text=text).stderr)
    part.diary.write("write", keys=keys, value=0, outcome="ok", start=start)


def play(part):
    store_first_config(part)
    intruder, watcher, historian = Intruder(part), Watcher(part), Historian(part)
    part.get_ready()
    sleep_until(part.start - 0.2)
    with Chores() as watching:
        watching.repeat(0.05, watcher.note_seats)
        watching.repeat(0.2, watcher.note_health)
        watching.repeat(0.2, watcher.note_status)
        watching.repeat(1, watcher.note_totals)
        watching.repeat(0.5, watcher.follow_placements)
        watching.repeat(0.5, historian.follow_events)
        watching.repeat(2, historian.list_events)
        watching.repeat(2, historian.note_incidents)
        watching.repeat(5, watcher.note_load)
        watching.repeat(10, compare_members, part)
        expendable = Client(part, plan.EXPENDABLE)
        watching.repeat(0.5, expendable.write, [plan.EXPENDABLE])
        with Chores() as load:
            load.repeat(0.3, Client(part, "command").check_then_write, plan.BY_COMMAND)
            for number in range(4):
                load.repeat(0.1, Client(part, number).do_anything)
            load.repeat(5, Trials(part).hold_one)
            load.repeat(0.5, Latecomer(part).try_next)
            load.once(revoke_before_each_loss, part)
            load.repeat(0.15, intruder.try_next)
            load.repeat(1, intruder.outlive_a_token)
            load.repeat(2, intruder.patch_twice)
            load.repeat(0.1, intruder.pose_as_a_switch)
            load.repeat(0.05, intruder.send_garbage)
            sleep_until(part.end + 1)
        wait_for(watcher.note_health, 125)
        time.sleep(3)
    wait_for(lambda: expendable.write([plan.EXPENDABLE]), 20)
    wait_for(Client(part, "last").read_all, 10)
    part.diary.write("totals", moves=part.api.get("moves").get("moves"))
