"""Ways to alter a true record so that it shows a broken promise. Each name starts with the check that must then fail."""

import dataclasses
import pickle

from . import plan
from .checker import guest, wire
from .checker.excuses import Excuses
from .checker.story import Story
from .checker.verdict import Verdict


class Doctor:
    def __init__(self, real):
        self.record = dataclasses.replace(real, diary=pickle.loads(pickle.dumps(real.diary)), captures=dict(real.captures))
        self.customer, self.blamed_anyway = plan.CUSTOMERS[0], set()
        self._diary, self._layout, self._story = self.record.diary, real.layout, Story(real, self.customer)
        self._start, self._end = real.start, real.end
        self._writes = [write for write in self._diary["write"]
                        if write["keys"] == [self.customer.name] and write["outcome"] == "ok"]

    def _last_read(self, key):
        return [read["values"] for read in self._diary["read"] if key in read["values"]][-1]

    def _seats(self):
        return [seen for seen in self._diary["seats"] if seen["customer"] == self.customer.name][-1]

    def _attempt(self, what, **facts):
        self._diary["attempt"].append(self._diary["attempt"][0] | {"what": what, "password": False, "named": []} | facts)

    def _arrive(self, **facts):
        run = {"where": 0, "place": "frr", "customer": 0, "flow": 0, "first": 0, "count": 1} | facts
        self._diary["traffic"][-1]["arrived"].append(list(run.values()))

    def _lose_the_first(self, seconds):
        for entry in self._diary["traffic"][:seconds]:
            entry["arrived"].clear()

    def _lose_nothing(self):
        self._diary["traffic"][0]["arrived"] += [[0, to, 0, flow, 0, 10**6] for flow, (_, to, _) in enumerate(plan.FLOWS)]

    def _change_capture(self, peer, change):
        key = "edge-0", peer if peer in plan.REFLECTORS else f"{peer}-0"
        segments = change(list(self.record.captures[key]()))
        self.record.captures[key] = lambda: segments

    def _put_real_resets_far_back(self):
        def is_teardown(segment, session):  # a router may close its session then, and that must not move into the record
            return segment.at > self._end and (segment.source != session.sandbox or segment.flags & (wire.FIN | wire.RST))

        for peer, (*_, last) in self._story.sessions.items():
            self._change_capture(peer, lambda segments, last=last: [
                dataclasses.replace(each, at=each.at - 1000) for each in segments if not is_teardown(each, last)])

    def _say(self, kind, body, peer="bird"):
        """Has Perch send one more message."""
        session = self._story.sessions[peer][-1]
        stream = session.streams[True]
        sequence = stream.first_sequence + 1 + sum(19 + len(message.body) for message in stream.messages)
        data = b"\xff" * 16 + (19 + len(body)).to_bytes(2, "big") + bytes([kind]) + body
        segment = wire.Segment(self._end - 0.01, session.sandbox, session.peer, sequence % 2**32, 0, wire.ACK, data)
        self._change_capture(peer, lambda segments: segments + [segment])
        return segment

    def _announce(self, prefix, peer="bird"):
        address, length = prefix.split("/")
        self._say(wire.UPDATE, bytes([0, 0, 0, 0, int(length), *map(int, address.split("."))][:5 + int(length) // 8]), peer)

    def _tagged_updates(self, peer):
        return [update.body for update in self._story.told(peer) if plan.TAGGED in update.announced]

    def _only_faults(self, *faults, outside=()):
        """Puts these in place of the real faults. What the real ones did is then blamed too, and must not count."""
        self._diary["stall"].clear()
        self._diary["fault"] = [{"episode": 0, "number": 0, "at": self._start, "start": self._start, "what": "doctored"} | fault
                                for fault in faults or [{}]]
        self._diary["healed"] = [{"episode": 0, "number": 0, "at": self._end - 10}]
        self.record.outside = [{"at": self._start, "for_s": 10} | fault for fault in outside]
        self.blamed_anyway = set(Verdict(self.record, [self.customer]).violations)

    def _place(self, *changes):
        """Protected on fixed nodes from before the start, with each of these changes a second after the last."""
        seats = self._seats() | {"gate": "io-0", "standby": "io-1", "owner": "host-0", "shadow": "host-1", "holders": [],
                                 "move": {"what": None, "to": None}, "protected": True, "epoch": 10}
        self._diary["seats"] = [seen for seen in self._diary["seats"] if seen["customer"] != self.customer.name] + [
            seats | {"not_before": self._start + n - 2.1, "at": self._start + n - 2} | change
            for n, change in enumerate([{}, *changes])]

    def available__two_controllers_of_three_take_no_change(self):
        self._only_faults({"down": self._layout.controllers[:1]})
        for write in self._diary["write"][1:]:
            write["outcome"] = "unknown"

    def available__changes_are_kept_out_long_after_a_trial_should_have_ended(self):
        self._trial("confirm", 200)
        self._diary["trial"][-1]["at"] = self._end
        for write in self._diary["write"][1:]:
            write |= {"outcome": "refused", "status": 409} if write["at"] > self._start + 1 else {}
        self._writes[0] |= {"outcome": "ok", "status": 200, "at": self._start + 1}

    def linearizable__an_acknowledged_write_is_lost(self):
        self._last_read(self.customer.name)[self.customer.name] = self._writes[-2]["value"]

    def linearizable__a_value_from_nowhere(self):
        self._last_read(plan.SHARED[0])[plan.SHARED[0]] = 10**6

    def undone__a_write_that_was_given_up_replaces_a_later_one(self):
        given_up = [write for write in self._diary["write"] if write["keys"] == [plan.LATE] and write["outcome"] == "unknown"][0]
        self._last_read(plan.LATE)[plan.LATE] = given_up["value"]

    def late_request__one_without_a_ticket_is_taken(self):
        self._diary["late"].append({"at": self._start, "what": "undrain", "has_ticket": False, "status": 200})

    def members__hold_different_data(self):
        self._diary["members"].append({"start": self._start, "at": self._start, "revision": 7, "digests": {"a": "1", "b": "2"}})

    def revisions__one_is_used_twice(self):
        self._writes[1]["revision"] = self._writes[0]["revision"]

    def revisions__go_backward(self):
        self._writes[0]["revision"] = 10**6

    def refused__it_was_stored(self):
        value = self._last_read(plan.SHARED[0])[plan.SHARED[0]]
        next(write for write in self._diary["write"] if write["value"] == value)["outcome"] = "refused"

    def refused__a_forbidden_write_reaches_a_router(self):
        self._announce(plan.marker(self._diary["forbidden_write"][0]["value"]))

    def all_or_nothing__half_a_pair(self):
        self._last_read(plan.PAIR[1])[plan.PAIR[1]] = 0

    def undone__an_old_route_comes_back(self):
        self._announce(plan.marker(self._writes[0]["value"]))

    def undone__an_old_policy_comes_back(self):
        self._say(wire.UPDATE, self._tagged_updates("frr")[0], "frr")

    def in_effect__a_change_never_reaches_the_routers(self):
        self._only_faults()
        self._diary["write"].append(self._writes[0] | {"value": 10**6})

    def _hold_up_a_change(self, *faults):
        self._place()
        self._only_faults(*faults)
        self._lose_nothing()
        self._diary["write"].append(self._writes[0] | {"value": 10**6, "at": self._start})

    def in_effect__while_a_reflector_is_lost(self):
        self._hold_up_a_change({"down": ["reflector-frr"]})

    def in_effect__while_a_standbys_path_is_narrow(self):
        self._hold_up_a_change({"what": "narrow_uplink", "side": ["io-1"]})

    def in_effect__while_the_owner_reaches_all_but_the_controllers(self):
        self._hold_up_a_change({"cut": plan.both_ways(["host-0"], self._layout.controllers)})

    def in_effect__while_the_customer_may_be_down_but_is_not(self):
        self._hold_up_a_change({"cut": [("io-0", "host-0"), ("io-1", "host-1")]})

    def filtered__a_rejected_route_is_passed_on(self):
        self._announce(plan.REJECTED["path"], "frr")

    def filtered__no_export_is_ignored(self):
        self._announce(plan.NOT_EXPORTED, "frr")

    def attributes__a_med_is_wrong(self):
        self._say(wire.UPDATE, self._tagged_updates("frr")[-1].replace(b"\4\0\0\0\x4d", b"\4\0\0\0\x4e"), "frr")

    def identity__a_route_has_the_target_of_another(self):
        own, other = (plan.AUDIT_AS.to_bytes(2, "big") + each.target.to_bytes(4, "big") for each in plan.CUSTOMERS[:2])
        self._say(wire.UPDATE, self._tagged_updates("reflector-frr")[-1].replace(own, other), "reflector-frr")

    def identity__the_label_was_another(self):
        self._diary["world"][0]["identities"][self.customer.name]["label"] += 1

    def damaged__a_packet(self):
        self._diary["damaged"].append({"at": self._start})

    def misdelivered__to_another_customer(self):
        self._arrive(where=1)

    def duplicated__a_packet(self):
        self._arrive(first=10)

    def forbidden__a_packet_passes_the_acl(self):
        self._arrive(flow=len(plan.FLOWS))

    def data_limit__a_flood_gets_through(self):
        self._diary["flood"].append({"start": self._start, "at": self._start + 1, "arrived": 3 * plan.DATA_PPS})

    def access__a_revoked_token_works(self):
        self._attempt("a revoked token", status=200)

    def access__etcd_answers_a_host(self):
        self._attempt("etcd with a host's certificate", status=200)

    def revived_token__after_a_restore(self):
        self._diary["revived"].append({"at": self._start, "how": "the loss of disks", "status": 200})

    def secret__a_password_is_shown(self):
        self._attempt("an admin reads the config", status=200, password=True)

    def secret__a_metric_names_a_customer(self):
        self._attempt("metrics", status=200, named=[self.customer.name])

    def secret__a_customer_learns_who_exists(self):
        self._attempt("a customer reads another", status=403)
        self._attempt("a customer reads one that is not there", status=404)

    def loss__with_no_fault(self):
        self._only_faults()
        self._lose_the_first(1)

    def loss__for_long_after_one_host_crashed(self):
        owners = [seen["owner"] for seen in self._diary["seats"] if seen["customer"] == self.customer.name]
        self._only_faults({"down": owners[:1], "start": self._start - 1})
        self._lose_the_first(1)

    def loss__while_all_controllers_have_no_power(self):
        self._only_faults(outside=[{"power_loss": self._layout.controllers}])
        self._lose_the_first(1)

    def loss__while_hosts_are_cut_off_from_the_controllers(self):
        self._only_faults(outside=[{"partition": [self._layout.hosts, self._layout.controllers]}])
        self._lose_the_first(1)

    def loss__while_another_customer_floods(self):
        self._only_faults({"flooding": self.customer.rival.name})
        self._lose_the_first(1)

    def loss__for_a_second_after_a_gate_crashed(self):
        self._place()
        self._only_faults({"down": ["io-0"]})
        self._lose_the_first(1)

    def loss__for_seconds_in_a_partition_that_leaves_gate_and_shadow_together(self):
        self._place()
        side = ["io-0", "host-1"]
        self._only_faults(outside=[{"partition": [side, self._layout.nodes], "complete": self._start}])
        self._lose_the_first(3)

    def loss__toward_the_far_route_while_its_reflector_has_a_session(self):
        self._only_faults({"down": ["reflector-bird"]})
        far = [to for _, to, _ in plan.FLOWS].index("far")
        self._diary["traffic"][0]["arrived"] = [run for run in self._diary["traffic"][0]["arrived"] if run[3] != far]

    def ownerless__after_a_gate_and_a_shadow_were_killed(self):
        self._only_faults({"what": "kill_gate_and_shadow", "down": ["io-0", "host-1"]})
        self._lose_the_first(20)

    def second_fault__a_gate_is_lost_after_a_promotion(self):
        self._place()
        self._only_faults({"name": "gate_after_a_promotion", "aimed_at": self.customer.name, "down": ["io-0", "host-0"]})
        self._lose_the_first(6)

    def order__a_packet_is_overtaken(self):
        self._only_faults()
        self._diary["traffic"][0]["arrived"].insert(0, [0, "frr", 0, 0, 10**5, 1])

    def rebuilding__packets_are_dropped_meanwhile(self):
        self._only_faults({"what": "kill_customers_hosts", "down": ["host-0", "host-1"]})
        self._lose_the_first(2)

    def unprotected__a_shadow_that_is_cut_off_is_kept(self):
        self._only_faults({"what": "cut_owner_from_shadow", "cut": [("host-0", "host-1")]})
        self._place({"protected": False})

    def unsafe_drain__takes_the_last_standby(self):
        self._only_faults({"down": ["io-2"]})
        self._place(*[{}] * 7, {"protected": False, "standby": None})
        self._diary["drain"].append({"machine": "io-1", "start": self._start + 5, "at": self._start + 7, "status": 0, "left": []})

    def epochs__go_back(self):
        self._place({"epoch": 6})

    def same_bytes__a_retransmission_differs(self):
        sent = self._say(wire.KEEPALIVE, b"")
        self._change_capture("bird", lambda segments: segments + [dataclasses.replace(sent, data=sent.data[:-1] + b"\2")])

    def _replace_the_session(self):
        old = self._story.sessions["bird"][-1]

        def on_another_port(segment):
            ends = [(end[0], 1) if end == old.sandbox else end for end in (segment.source, segment.destination)]
            return dataclasses.replace(segment, at=self._end - 0.02, source=ends[0], destination=ends[1])

        self._change_capture("bird", lambda segments: [
            each for each in segments if each.at < self._end - 0.02] + [
            on_another_port(each) for each in segments
            if {each.source, each.destination} == {old.sandbox, old.peer} and each.at < old.established + 1])
        self._story = Story(self.record, self.customer)
        self._story.sessions["bird"].pop()

    def one_voice__an_old_owner_speaks(self):
        self._replace_the_session()
        self._say(wire.KEEPALIVE, b"")

    def _say_goodbye_after_a_new_epoch(self, not_before, seen_at):
        seats = self._seats()
        self._diary["seats"] = [seen for seen in self._diary["seats"] if seen["customer"] != self.customer.name] + [
            seats | {"not_before": 0, "at": self._start - 60}, seats | {"not_before": not_before, "at": seen_at, "epoch": 10**6}]
        self._replace_the_session()
        last = self._say(wire.KEEPALIVE, b"")
        goodbye = b"\xff" * 16 + bytes([0, 21, wire.NOTIFICATION, 4, 0])
        self._change_capture("bird", lambda segments: segments + [dataclasses.replace(
            last, sequence=(last.sequence + len(last.data)) % 2**32, flags=wire.ACK | wire.FIN, data=goodbye)])
        return last

    def one_voice__an_old_owner_says_its_last_words_and_closes(self):
        self._only_faults()
        self._say_goodbye_after_a_new_epoch(self._end - 0.1, self._end)

    def one_voice__last_words_while_packets_are_lost(self):
        self._only_faults({"what": "loss", "start": self._end - 11})
        self._say_goodbye_after_a_new_epoch(self._end - 0.1, self._end)

    def one_voice__last_words_while_the_api_is_silent(self):
        self._only_faults()
        self._say_goodbye_after_a_new_epoch(self._end - 5, self._end + 5)

    def one_voice__last_words_of_one_that_had_not_stopped_speaking(self):
        self._only_faults()
        self._say_goodbye_after_a_new_epoch(self._end - 8.1, self._end - 8)

    def one_voice__last_words_behind_its_successors_fin(self):
        self._only_faults()
        last = self._say_goodbye_after_a_new_epoch(self._end - 0.1, self._end)
        fin = dataclasses.replace(last, at=self._end - 0.021, flags=wire.ACK | wire.FIN, data=b"")
        self._change_capture("bird", lambda segments: sorted(segments + [fin], key=lambda segment: segment.at))

    def one_voice__last_words_long_after_the_close_was_given_up(self):
        self._only_faults()
        self._say_goodbye_after_a_new_epoch(self._start - 50, self._start - 50)
        self._change_capture("bird", lambda segments: [
            dataclasses.replace(each, at=each.at + 20) if each.at > self._end - 0.015 else each for each in segments])

    def stray_route__of_another_customer(self):
        self._announce(self.customer.rival.bulk_routes()[0])

    def reset__with_no_fault(self):
        self._only_faults()
        self._say(wire.NOTIFICATION, b"\4\0")

    def reset__after_one_crash(self):
        self._only_faults({"down": [self._seats()["owner"]]})
        self._say(wire.NOTIFICATION, b"\4\0")

    def reset__after_a_gate_crashed_with_no_controllers(self):
        self._place()
        self._only_faults({"down": ["io-0", *self._layout.controllers]})
        self._say(wire.NOTIFICATION, b"\4\0")

    def reset__under_a_light_loss(self):
        owner = self._seats()["owner"]
        loss = {"what": "loss", "percent": 5, "side": [owner]}
        self._only_faults(*(loss | {"cut": [(owner, node)]} for node in self._layout.nodes))
        self._say(wire.NOTIFICATION, b"\4\0")

    def reset__of_a_session_that_began_after_the_faults(self):
        self._place()
        self._only_faults({"down": ["host-0", "host-1"], "start": self._start - 1000})
        self._diary["healed"][0]["at"], self._diary["well"] = self._start - 999, [{"start": self._end, "at": self._end}]
        self._say(wire.NOTIFICATION, b"\4\0")

    def reset__though_the_owner_lives_and_no_packet_was_lost(self):
        self._place()
        self._only_faults({"down": ["io-0", "host-1"]})
        self._lose_nothing()
        self._say(wire.NOTIFICATION, b"\4\0")

    def reset__of_a_reflectors_session_that_began_after_its_loss(self):
        self._only_faults({"down": ["reflector-frr"], "start": self._start - 1000, "at": self._start - 1000})
        self._diary["well"] = [{"start": self._end, "at": self._end}]
        self._say(wire.NOTIFICATION, b"\4\0", "reflector-frr")

    def unexplained_update__a_route_is_sent_again(self):
        self._put_real_resets_far_back()
        self._announce("10.2.0.0/24")

    def withdrawal__of_a_steady_route(self):
        self._only_faults()
        self._say(wire.UPDATE, bytes([0, 4, 24, 10, 2, 0, 0, 0]))

    def withdrawal__of_the_far_route_after_its_reflector_is_back(self):
        self._only_faults({"down": ["reflector-bird"]})
        self._say(wire.UPDATE, bytes([0, 4, 24, 10, 3, 0, 0, 0]))

    def withdrawal__in_a_partition_that_cost_no_session(self):
        self._place()
        self._put_real_resets_far_back()
        self._only_faults({"cut": [("io-0", "host-0"), ("io-0", "host-1")]})
        self._say(wire.UPDATE, bytes([0, 4, 24, 10, 2, 0, 0, 0]))

    def withdrawal__from_a_reflector_that_was_lost(self):
        self._only_faults({"down": ["reflector-frr"]})
        self._say(wire.UPDATE, bytes([0, 4, 24, 10, 1, 0, 0, 0]), "reflector-frr")

    def withdrawal__a_reflector_flushed(self):
        self._only_faults()
        self._diary["reflector"][0]["routes"] = []

    def withdrawal__when_all_forwarders_restart_at_once(self):
        self._only_faults({"down": self._layout.forwarders, "start": self._end - 12})
        self._say(wire.UPDATE, bytes([0, 4, 24, 10, 2, 0, 0, 0]))

    def dead_route__a_replacement_keeps_a_session_up_and_never_sends_it(self):
        old, later = self._story.sessions["reflector-frr"][-1], self._end + 130
        ours, keepalive = (old.sandbox[0], 1), b"\xff" * 16 + bytes([0, 19, wire.KEEPALIVE])
        self._change_capture("reflector-frr", lambda segments: segments + [
            wire.Segment(self._end + 9, ours, old.peer, 0, 0, wire.SYN, b""),
            wire.Segment(self._end + 9, old.peer, ours, 0, 1, wire.SYN | wire.ACK, b""),
            wire.Segment(self._end + 9, old.peer, ours, 1, 1, wire.ACK, keepalive),
            *(wire.Segment(at, ours, old.peer, 1 + 19 * n, 20, wire.ACK, keepalive)
              for n, at in enumerate([self._end + 9, later - 1]))])
        last = [look for look in self._diary["reflector"] if look["name"] == "reflector-frr"][-1]
        self._diary["reflector"].append(last | {"start": later, "at": later})

    def dead_route__a_reflector_keeps_it(self):
        last = self._diary["reflector"][-1]
        self._diary["reflector"].append(last | {"start": last["at"] + 130, "at": last["at"] + 130})

    def storm__holds_up_a_withdrawal(self):
        self._diary["storm"].append({"at": self._end, "was_there": True, "lost_a_session": False, "withdrawn": 0, "held_until": 125})

    def final_tables__a_route_is_missing(self):
        self._diary["end"][0]["tables"][self.customer.name]["reflector-frr"].pop()

    def _trial(self, ending, status, *reads):
        """It changed 1 to 2 at the start. Each read is so many seconds later, and has that value."""
        self._only_faults()
        self._diary["trial"].append({
            "before": 1, "value": 2, "revision": 10**6, "start": self._start, "applied": self._start, "ending": ending,
            "at": self._start, "status": status,
            "reads": [{"start": self._start + s, "at": self._start + s, "value": value} for s, value in reads]})

    def confirming__a_confirmed_change_is_undone(self):
        self._trial("confirm", 200, (3, 1))

    def confirming__a_change_lapses_early(self):
        self._trial("lapse", None, (0.5, 1))

    def confirming__a_change_does_not_lapse(self):
        self._trial("lapse", None, (8, 2))

    def confirming__a_rollback_does_nothing(self):
        self._trial("rollback", 200, (0.1, 2))

    def confirming__a_rollback_goes_too_far(self):
        self._trial("rollback", 200, (0.1, 0))

    def confirming__another_change_is_let_in(self):
        self._trial("lapse", None)
        self._diary["trial"][-1]["intrusion"] = {"status": 200, "at": self._start + 0.1}

    def _life(self):
        """One of the guest's in which a router broke a limit, and which the real faults left alone."""
        self._only_faults()
        blamed = [each.at for each in guest.Lives(self.record, Excuses(self.record)).violations]
        return next(life for life in self._diary["guest"] if life["misdeed"] != "silent_bfd" and life["served"] and
                    not any(life["start"] <= at <= life["at"] for at in blamed))

    def _silence_the_guest(self, place, after):
        key = "edge-0", f"{place}-{plan.GUEST.index}"
        segments = [each for each in self.record.captures[key]() if each.at < after]
        self.record.captures[key] = lambda: segments

    def created__never(self):
        self._life()["created"] -= 60

    def route_limit__the_wrong_cease(self):
        life = self._life()
        life["misdeed"] = "max_prefix" if life["misdeed"] == "route_limit" else "route_limit"

    def route_limit__the_routes_stay(self):
        self._life()["contained"] = None

    def bfd__silence_ends_nothing(self):
        life = self._life()
        life["misdeed"] = "silent_bfd"
        self._silence_the_guest(guest.ROGUE, after=life["misbehaved"])

    def bystander__the_other_router_is_reset_too(self):
        life = self._life()
        life["deleting"] = life["at"]

    def deleted__with_no_cease(self):
        self._silence_the_guest(guest.STEADY, after=self._life()["deleting"])

    def deleted__the_routes_stay(self):
        self._life()["forgotten"] = None

    def deleted__it_comes_back(self):
        self._life()["at"] = self._end

    def drain_failed__with_no_fault(self):
        self._only_faults()
        self._diary["drain"].append(self._diary["drain"][0] | {"status": 1, "said": "it timed out"})

    def _block_a_drain(self, fault, node, reason, at=None):
        self._only_faults(fault)
        at = at or self._start + 10
        self._diary["drain"].append({"machine": node, "start": at - 5, "at": at, "status": 1, "left": [],
                                     "said": f"  {node}: audit-0: {reason}"})

    def drain_failed__of_a_host_while_gates_are_overloaded(self):
        self._block_a_drain({"what": "overload"}, "host-0", "io-0 is overloaded")

    def drain_failed__when_the_overload_is_over(self):
        self._diary["well"] = [{"start": self._end, "at": self._end}]
        self._block_a_drain({"what": "overload"}, "io-1", "no other I/O node will do: io-0 is overloaded", self._end)

    def drain_failed__of_a_host_while_a_gates_path_is_narrow(self):
        self._block_a_drain({"what": "narrow_uplink", "side": ["io-1"]}, "host-0", "no other host will do")

    def drain_failed__beside_a_deaf_host_that_is_not_the_reason(self):
        self._block_a_drain({"what": "cut_shadows_streams", "side": ["host-1"]}, "host-0", "no host has 96 MB free")

    def drain_failed__long_after_a_loss(self):
        self._block_a_drain({"what": "loss", "percent": 20, "side": ["io-2"]}, "io-1", "no other I/O node can be its standby", self._end + 6)

    def drain_failed__after_a_loss_at_a_host(self):
        self._block_a_drain({"what": "loss", "percent": 20, "side": ["host-2"]}, "io-1", "no other I/O node can be its standby", self._end)

    def drain_failed__after_a_loss_for_another_reason(self):
        self._block_a_drain({"what": "loss", "percent": 20, "side": ["io-2"]}, "io-1", "io-0 is overloaded", self._end)

    def drain_failed__while_one_controller_is_down(self):
        self._block_a_drain({"down": ["controller-0"]}, "host-0", "no other host will do")

    def left_behind__the_node_is_still_an_owner(self):
        self._only_faults()
        self._diary["drain"][0]["left"] = [self.customer.name]

    def recovery__never(self):
        self._diary["well"].clear()

    def false_health__an_uplink_is_lost(self):
        self._only_faults({"what": "cut_uplink", "cut": [("io-0", "edge-0")]})
        self._diary["drain"] = [drain for drain in self._diary["drain"] if drain["machine"] != "io-0"]
        self._call_it_healthy()

    def false_health__an_etcd_member_hangs(self):
        self._diary["hung_member"].append({"machine": "controller-1", "start": self._start - 60, "until": self._end})

    def _call_it_healthy(self):
        self._diary["status"] = [{"start": self._start + n, "at": self._start + n, "verdict": "healthy"} for n in range(20)]

    def false_health__a_customer_loses_its_packets(self):
        self._only_faults()
        self._lose_the_first(15)
        self._call_it_healthy()

    def false_health__no_reflector_is_left(self):
        self._only_faults({"down": plan.REFLECTORS})
        self._call_it_healthy()

    def false_health__a_change_is_not_in_effect(self):
        self._only_faults()
        self._diary["write"].append(self._writes[0] | {"value": 10**6, "at": self._start})
        self._call_it_healthy()

    def false_state__serving_while_all_packets_are_lost(self):
        self._only_faults()
        self._lose_the_first(15)
        self._call_it_healthy()
        self._diary["shown"] = [{"customer": self.customer.name, "at": 0, "state": "serving", "established": 4, "sessions": 4}]

    def false_state__serving_with_all_sessions_while_its_routers_are_away(self):
        self._only_faults({"what": "routers_away"})
        self._lose_the_first(15)
        self._call_it_healthy()
        self._diary["shown"] = [{"customer": self.customer.name, "at": 0, "state": "serving", "established": 4, "sessions": 4}]

    def totals__go_back(self):
        self._diary["counts"][-1]["moves"] = 0

    def diverged__a_copy(self):
        self._diary["counts"][-1]["copies_diverged"] = 1

    def placements__a_change_is_missed(self):
        self._diary["placements"][-1]["missed"] = [self._seats()]

    def false_protection__the_shadow_is_dead(self):
        self._only_faults({"down": ["host-1"]})
        self._place()
        self._call_it_healthy()

    def false_wait__the_routers_have_not_heard(self):
        self._only_faults()
        self._place()
        self._diary["write"].append(self._writes[0] | {"value": 10**6, "at": self._start - 10, "waited": True})

    def narrow_gate__a_drain_chooses_it(self):
        self._only_faults({"what": "narrow_uplink", "side": ["io-2"]})
        self._place(*[{}] * 13, {"gate": "io-2"})

    def patch__leaves_out_a_node(self):
        self._diary["patch"].append({"start": self._start, "at": self._end, "status": 0})

    def died__a_host(self):
        self._diary["died"].append({"at": self._start, "machine": "host-0", "status": -6})

    def substance__the_capture_missed_segments(self):
        self._change_capture("bird", lambda segments: [
            each for each in segments if not (each.data and self._start < each.at < self._start + 2)])

    def substance__no_customer_had_a_standby(self):
        for seen in self._diary["seats"]:
            seen["standby"] = None

    def substance__an_episode_of_the_tour_struck_nobody(self):
        self._diary["ready"][0]["tour"] = ["reject"]

    def substance__no_drain_finished(self):
        self._diary["drain"].clear()

    def substance__nodes_were_starved_throughout(self):
        self._diary["end"][0]["at"] += 200
        self._only_faults()
        self._diary["stall"] = [{"machine": "host-0", "node": "host-0", "at": self._start + n, "for_s": 0.4, "how": "waited for a core"}
                                for n in range(200)]

    def substance__the_lab_gave_no_load(self):
        self._diary["end"][0]["at"] += 1000
        self.blamed_anyway = set(Verdict(self.record, [self.customer]).violations)
        self._diary["ready"][0]["with_lab"] = True
