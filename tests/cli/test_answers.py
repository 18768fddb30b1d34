"""What `perch` makes of answers that a real site gives only by bad luck, played by scripted controllers."""

import http.server
import itertools
import json
import socket
import ssl
import threading
import time

import pytest
import yaml
from perch_program import Perch

HANG_UP = None
HANG_UP_LATE = "after the 5 s that `perch` allows for an election"
NO_QUORUM = 503, {"error": {"code": "refused", "message": "there is no quorum"}}
UNKNOWN = 504, {"error": {"code": "outcome_unknown", "message": "etcd did not answer"}}
CONFLICT = 409, {"error": {"code": "conflict", "message": "the site has customers"}}
OVERTAKEN = 409, {"error": {"code": "overtaken", "message": "a later request has dealt with the site"}}
NOT_FOUND = 404, {"error": {"code": "not_found", "message": "there is no such path"}}
RATE_LIMITED = 429, {"error": {"code": "rate_limited", "message": "token noc may make 50 requests a second"}}
DELETED = 200, {"deleted": True}


def drains(*states):
    return 200, {"drains": [{"node": f"host-{i}", "state": state, "total": 2, "remaining": int(state != "done")}
                            for i, state in enumerate(states)]}


@pytest.fixture
def keys(tmp_path):
    Perch()("init", tmp_path / "site", "--site", "test", "--controller", "c=127.0.0.1")
    return tmp_path / "site"


@pytest.fixture
def perch_for(keys):
    return lambda api: Perch(keys / "admin.yaml", api)


@pytest.fixture
def controller(keys):
    """Starts one that gives these answers in turn, and then the last for ever; tickets are apart. Returns its address."""
    servers = []
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys / "c/node.pem")

    def start(*answers, heard=None, bodies=None, has_tickets=True):
        script, tickets = list(answers), itertools.count(1)

        class Handler(http.server.BaseHTTPRequestHandler):
            def answer(self):
                request = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if bodies is not None:
                    bodies.append((self.path, request))
                if self.path == "/v1/ticket":
                    answer = (200, {"ticket": f"1.{next(tickets)}"}) if has_tickets else NOT_FOUND
                else:
                    answer = script.pop(0) if len(script) > 1 else script[0]
                    answer = answer(self.path) if callable(answer) else answer
                    if heard is not None:
                        heard.append(self.path)
                if answer is HANG_UP_LATE:
                    time.sleep(6)
                elif answer is not HANG_UP:
                    body = json.dumps(answer[1]).encode()
                    self.send_response_only(answer[0])
                    self.send_header("Content-Length", len(body))
                    self.end_headers()
                    self.wfile.write(body)

            do_GET = do_POST = do_DELETE = answer

        servers.append(http.server.HTTPServer(("127.0.0.1", 0), Handler))
        servers[-1].socket = tls.wrap_socket(servers[-1].socket, server_side=True)
        threading.Thread(target=servers[-1].serve_forever, args=[0.01]).start()
        return f"127.0.0.1:{servers[-1].server_port}"

    yield start
    for server in servers:
        server.shutdown()


@pytest.fixture
def nobody():
    with socket.socket() as held:
        held.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{held.getsockname()[1]}"


def test_passes_over_controllers_that_cannot_answer(perch_for, controller, nobody):
    perch = perch_for(",".join([nobody, controller(NO_QUORUM), controller(HANG_UP), controller(DELETED)]))
    assert perch("delete", "customer", "acme").stdout == "customer acme deleted\n"


def test_replaces_no_controller_that_a_new_leader_has_yet_to_hear(perch_for, controller, keys):
    silent, up = ((200, {"role": "controller", "state": state}) for state in ("silent", "up"))
    assert "is running" in perch_for(controller(silent, silent, up))("replace-controller", keys, "c", exits=1).stderr
    assert not (keys / "revoked.pem").exists()


def test_sends_no_change_to_a_paused_controller_while_another_answers(perch_for, controller):
    with socket.create_server(("127.0.0.1", 0)) as paused:
        perch = perch_for(f"127.0.0.1:{paused.getsockname()[1]},{controller(CONFLICT)}")
        assert perch("delete", "site", exits=1).stderr == "perch: failed: the site has customers\n"


def test_outlasts_an_election(perch_for, controller):
    perch_for(controller(NO_QUORUM, NO_QUORUM, DELETED))("delete", "site")


def test_outlasts_the_election_after_all_controllers_have_restarted(perch_for, controller):
    asked = []

    def leads_after_12_s(_):
        asked.append(time.monotonic())
        # Time in which `perch` or this server was kept from running does not count.
        waited_s = sum(min(later - earlier, 1) for earlier, later in itertools.pairwise(asked))
        return DELETED if waited_s > 12 else NO_QUORUM

    perch_for(controller(leads_after_12_s))("delete", "site")


@pytest.mark.parametrize("is_named", [False, True], ids=["the_others_are_off", "only_it_is_named"])
def test_does_not_wait_so_long_for_a_minority(keys, controller, nobody, is_named):
    heard = []
    minority = controller(NO_QUORUM, heard=heard)
    [site] = yaml.safe_load((keys / "admin.yaml").read_text())["sites"]
    (keys / "three.yaml").write_text(json.dumps({"sites": [{**site, "api": [minority, nobody]}]}))
    Perch(keys / "three.yaml", *[minority] * is_named)("delete", "site", exits=1)
    assert 2 <= len(heard) <= 22  # one try in 250 ms at most


def test_tries_again_however_late_the_first_try_fails(perch_for, controller):
    """As it seems to a `perch` that was stopped in the middle of a request."""
    perch_for(controller(HANG_UP_LATE, DELETED))("delete", "site")


def test_outlasts_an_election_that_follows_a_stall_of_the_leader(perch_for, controller):
    perch_for(controller(HANG_UP_LATE, NO_QUORUM, NO_QUORUM, DELETED))("delete", "site")


def test_refused_means_that_nothing_changed(perch_for, controller, nobody):
    said = perch_for(f"{nobody},{controller(NO_QUORUM)}")("delete", "site", exits=1).stderr
    assert said.startswith("perch: refused:") and "nothing was changed" in said
    assert "there is no quorum" in said and f"{nobody}: cannot connect" in said


@pytest.mark.parametrize("answers", [(UNKNOWN, NO_QUORUM), (HANG_UP, CONFLICT)])
def test_a_later_no_does_not_settle_an_unknown_outcome(perch_for, controller, answers):
    assert perch_for(controller(*answers))("delete", "site", exits=1).stderr.startswith("perch: outcome unknown:")


@pytest.mark.parametrize("answers, tickets, exits", [((UNKNOWN, HANG_UP, DELETED), [1, 1, 1], 0), ((OVERTAKEN, DELETED), [1, 2], 0),
                                                     ((UNKNOWN, OVERTAKEN, DELETED), [1, 1], 1)])
def test_a_change_takes_a_new_ticket_only_while_no_try_is_in_doubt(perch_for, controller, answers, tickets, exits):
    heard = []
    perch_for(controller(*answers, heard=heard))("delete", "site", exits=exits)
    assert heard == [f"/v1/site?ticket=1.{ticket}" for ticket in tickets]


def test_a_release_without_tickets_can_still_be_operated(perch_for, controller):
    heard = []
    perch_for(controller(DELETED, heard=heard, has_tickets=False))("delete", "site")
    assert heard == ["/v1/site"]


def test_a_fleet_waits_neither_for_a_site_that_cannot_answer_nor_for_a_controller_that_another_can_stand_in_for(keys, controller, nobody):
    [site] = yaml.safe_load((keys / "admin.yaml").read_text())["sites"]
    nodes = 200, {"nodes": [{"name": "host-0"}]}
    with socket.create_server(("127.0.0.1", 0)) as paused:
        apis = {"limping": [f"127.0.0.1:{paused.getsockname()[1]}", nobody, controller(NO_QUORUM), controller(nodes)],
                "refusing": [nobody], "leaderless": [nobody, controller(NO_QUORUM)]}
        (keys / "fleet.yaml").write_text(json.dumps({"sites": [{**site, "name": name, "api": api} for name, api in apis.items()]}))
        answer = Perch(keys / "fleet.yaml").json("nodes", "--patience", "1h", exits=1)
    assert answer == {"nodes": [{"site": "limping", "name": "host-0"}],
                      "unreachable": [{"site": "refusing", "reason": "cannot connect"},
                                      {"site": "leaderless", "reason": "no leader: there is no quorum"}]}


def test_status_prefers_a_controller_that_has_a_leader(perch_for, controller):
    cut_off = controller((200, {"verdict": "no_leader"}))
    assert perch_for(f"{cut_off},{controller((200, {'verdict': 'healthy'}))}").json("status")["verdict"] == "healthy"
    assert "no_leader" in perch_for(cut_off)("status", exits=1).stdout


def test_a_drain_waits_for_every_node_through_a_passing_block_and_an_election(perch_for, controller):
    perch = perch_for(controller(drains("draining", "draining"), drains("done", "blocked"), NO_QUORUM,
                             drains("done", "draining"), drains("done", "done")))
    assert perch.json("drain", "host-0", "host-1") == drains("done", "done")[1]


@pytest.mark.parametrize("then, why", [(drains(), "undrained meanwhile"), (drains("draining"), "not done after")])
def test_a_drain_that_is_not_done_never_exits_0(perch_for, controller, then, why):
    result = perch_for(controller(drains("draining"), then))("drain", "host-0", "--timeout", "1s", exits=1)
    assert why in result.stderr and result.stdout == ""


@pytest.mark.parametrize("arguments", [[], ["status"], ["--api", "nowhere", "status"], ["drain"], ["frobnicate"],
                                       ["apply", "-f", "/no/such/file"], ["drain", "a", "--timeout", "-1"]])
def test_bad_input_exits_2(arguments):
    result = Perch()(*arguments, exits=2)
    assert result.stderr and not result.stdout


def test_pages_go_on_after_a_rate_limit_and_a_split_route_is_joined(perch_for, controller):
    first = {"routes": [{"prefix": "10.0.0.0/8", "paths": [{"peer": "a"}]}], "next": "10.0.0.0/8~1"}
    second = {"routes": [{"prefix": "10.0.0.0/8", "paths": [{"peer": "b"}]}]}
    perch = perch_for(controller((200, first), RATE_LIMITED, RATE_LIMITED, (200, second)))
    assert json.loads(perch("show", "routes", "acme", "--json").stdout) == {
        "routes": [{"prefix": "10.0.0.0/8", "paths": [{"peer": "a"}, {"peer": "b"}]}]}


def test_a_rate_limit_that_lasts_is_reported(perch_for, controller):
    assert "token noc may make 50" in perch_for(controller(RATE_LIMITED))("show", "routes", "acme", exits=1).stderr


def test_a_drain_that_cost_sessions_is_not_called_safe(perch_for, controller):
    answer = drains("done")
    answer[1]["drains"][0]["lost_sessions"] = [{"customer": "acme", "before": 4, "now": 1}]
    perch = perch_for(controller(answer))
    for result in perch("drain", "host-0", exits=1), perch("drain", "host-0", "--allow-lost-sessions"):
        assert "acme had 4 sessions before the drain, and has 1" in result.stderr
        assert "safe" not in result.stdout


def test_a_rollback_whose_outcome_is_unknown_is_not_called_safe_to_repeat(perch_for, controller):
    history = 200, {"revision": 3, "revisions": [{"revision": 3, "action": "apply", "author": "admin"}]}
    said = perch_for(controller(history, (200, {"name": "admin"}), UNKNOWN))("rollback", exits=1).stderr
    assert "outcome unknown" in said and "read `perch history`" in said and "safe to repeat" not in said


@pytest.mark.parametrize("listed", [
    {"customers": [{"name": "acme", "state": "serving", "revision": 5, "revision_in_effect": 4}]},
    {"customers": [], "deleting": [{"name": "acme", "revision": 5, "nodes": ["io-0"]}]}], ids=["changed", "deleted"])
def test_a_rollback_that_is_stored_already_still_waits_for_its_effect(perch_for, controller, listed):
    history = 200, {"revision": 5, "revisions": [{"revision": 5, "action": "rollback"}]}
    unchanged = 200, {"revision": 5, "site": "unchanged", "created": [], "changed": [], "deleted": [], "unchanged": 1}
    result = perch_for(controller(history, unchanged, (200, listed)))("rollback", "3", "--wait", "--timeout", "1s", exits=1)
    assert "not yet in effect" in result.stderr and "acme" in result.stderr and "in effect" not in result.stdout


@pytest.mark.parametrize("is_deleted, refusal, outcome", [
    (True, NOT_FOUND, "exited with 7"), (True, CONFLICT, "exited with 7"), (False, CONFLICT, "acme was reset")])
def test_a_reset_that_cannot_be_explained_stops_a_patch_unless_the_customer_was_deleted(
        perch_for, controller, tmp_path, is_deleted, refusal, outcome):
    node = {"name": "io-0", "role": "io", "state": "up", "address": "127.0.0.2", "incarnation": "1", "drain": {"state": "done"}}
    heard = []

    def answer(path):
        if path.endswith("/show/peers"):
            return refusal
        is_reset = "/v1/customers" in heard  # the first listing only makes the patch wait
        acme = {"name": "acme", "id": 1, "state": "serving", "resets": int(is_reset), "protected_as_site_allows": is_reset}
        is_gone = is_deleted and "/v1/customers/acme/show/peers" in heard
        return 200, {**node, "nodes": [node], "customers": [] if is_gone else [acme], "deleted": True,
                     "drains": [{"node": "io-0", "state": "done"}]}

    perch = perch_for(controller(answer, heard=heard))
    assert outcome in perch("patch", "--log", tmp_path / "log", "--run", "exit 7", exits=1).stderr


def test_a_resumed_patch_runs_no_command_beside_the_earlier_one(perch_for, controller, tmp_path):
    node = {"name": "io-0", "role": "io", "state": "up", "address": "127.0.0.2", "incarnation": "1", "drain": {"state": "done"}}
    to_any_request = {**node, "nodes": [node], "customers": [], "drains": [{"node": "io-0", "state": "done"}], "deleted": True}
    heard = []
    perch = perch_for(controller((200, to_any_request), heard=heard))
    patch, gate = ["patch", "--log", tmp_path / "log"], tmp_path / "gate"
    gate.touch()
    try:
        slow = f"exec >/dev/null 2>&1; while test -e {gate}; do sleep 0.1; done"
        assert "is still running" in perch(*patch, "--run", slow, "--timeout", "1s", exits=1).stderr
        heard.clear()
        said = perch(*patch, "--resume", "--run", "exit 7", "--timeout", "1s", exits=1).stderr
        assert "in vain for the earlier command for io-0" in said and not any("/commands" in path for path in heard)
    finally:
        gate.unlink()
    to_any_request["incarnation"] = "2"  # the earlier command has restarted it
    assert "exited with 7" in perch(*patch, "--resume", "--run", "exit 7", exits=1).stderr


@pytest.mark.parametrize("role", ["controller", "io"])
def test_a_resumed_patch_waits_for_a_restart_that_the_earlier_command_may_have_asked_for(perch_for, controller, tmp_path, role):
    node = {"name": f"{role}-0", "role": role, "state": "up", "address": "127.0.0.2", "incarnation": "1", "voting": True}
    node |= {"drain": {"state": "done"}} if role == "io" else {}
    to_any_request = {**node, "nodes": [node | {"name": f"{role}-{n}"} for n in range(3)], "customers": [], "deleted": True,
                      "drains": [{"node": f"{role}-0", "state": "done"}]}
    heard = []
    perch = perch_for(controller((200, to_any_request), heard=heard))
    patch, gate = ["patch", "--log", tmp_path / "log"], tmp_path / "gate"
    gate.touch()
    try:
        slow = f"exec >/dev/null 2>&1; while test -e {gate}; do sleep 0.1; done"
        assert "is still running" in perch(*patch, "--run", slow, "--timeout", "1s", exits=1).stderr
    finally:
        gate.unlink()
    heard.clear()
    assert "in vain" in perch(*patch, "--resume", "--run", "exit 7", "--timeout", "1s", exits=1).stderr
    assert not any("/commands" in path for path in heard)

    to_any_request["state"] = "silent"  # which is no restart
    assert "after its earlier command" in perch(*patch, "--resume", "--run", "exit 7", "--timeout", "1s", exits=1).stderr

    for each in [to_any_request, *to_any_request["nodes"]]:
        each |= {"incarnation": "2", "state": "up"}
    for _ in range(2):  # one that was seen to fail is repeated at once
        assert "exited with 7" in perch(*patch, "--resume", "--run", "exit 7", exits=1).stderr


def test_a_patch_rehearses_the_drain_that_it_will_make(perch_for, controller, tmp_path):
    node = {"name": "io-0", "role": "io", "state": "up", "address": "127.0.0.2", "incarnation": "1", "drain": {"state": "done"}}
    to_any_request = {**node, "nodes": [node], "customers": [], "drains": [{"node": "io-0", "state": "done"}], "deleted": True}
    bodies = []
    perch_for(controller((200, to_any_request), bodies=bodies))("patch", "--log", tmp_path / "log", "--run", "exit 7", exits=1)
    rehearsals = [json.loads(body) for path, body in bodies if path.startswith("/v1/drain?") and "dry_run" in path]
    assert rehearsals and all(body.get("for_patch") for body in rehearsals)


def test_a_confirm_whose_outcome_is_unknown_is_safe_to_repeat_only_with_its_number(perch_for, controller):
    perch = perch_for(controller(UNKNOWN))
    assert "revision's number" in perch("confirm", exits=1).stderr
    assert "safe to repeat" in perch("confirm", "3", exits=1).stderr


def test_a_leader_that_overlooks_part_of_a_question_gives_no_wrong_answer(perch_for, controller):
    leader = {"name": "c", "leader": True, "build": "0.2.1+0"}
    perch = perch_for(controller((200, {"nodes": [leader], "customers": [], "revisions": []})))
    assert "leave out --customer" in perch("history", "--customer", "acme", exits=1).stderr
    said = perch("find", "AS65001", exits=1).stderr
    assert "finds only names" in said and "no customer matches" not in said
