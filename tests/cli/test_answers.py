"""What `perch` makes of answers that a real site gives only by bad luck, played by scripted controllers."""

import http.server
import json
import socket
import threading

import pytest
from perch_program import Perch

HANG_UP = None
NO_QUORUM = 503, {"error": {"code": "refused", "message": "there is no quorum"}}
UNKNOWN = 504, {"error": {"code": "outcome_unknown", "message": "etcd did not answer"}}
CONFLICT = 409, {"error": {"code": "conflict", "message": "the site has customers"}}
DELETED = 200, {"deleted": True}


def drains(*states):
    return 200, {"drains": [{"node": f"host-{i}", "state": state, "total": 2, "remaining": int(state != "done")}
                            for i, state in enumerate(states)]}


@pytest.fixture
def controller():
    """Starts one that gives these answers in turn, and then the last for ever. Returns its address."""
    servers = []

    def start(*answers):
        script = list(answers)

        class Handler(http.server.BaseHTTPRequestHandler):
            def answer(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if self.path == "/v1/etcd":
                    answer = 200, {"state": "voting"}
                else:
                    answer = script.pop(0) if len(script) > 1 else script[0]
                if answer is not HANG_UP:
                    self.send_response_only(answer[0])
                    self.end_headers()
                    self.wfile.write(json.dumps(answer[1]).encode())

            do_GET = do_POST = do_DELETE = answer

        servers.append(http.server.HTTPServer(("127.0.0.1", 0), Handler))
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


def test_passes_over_controllers_that_cannot_answer(controller, nobody):
    perch = Perch(",".join([nobody, controller(NO_QUORUM), controller(HANG_UP), controller(DELETED)]))
    assert perch("delete", "customer", "acme").stdout == "customer acme deleted\n"


def test_sends_no_change_to_a_paused_controller_while_another_answers(controller):
    with socket.create_server(("127.0.0.1", 0)) as paused:
        perch = Perch(f"127.0.0.1:{paused.getsockname()[1]},{controller(CONFLICT)}")
        assert perch("delete", "site", exits=1).stderr == "perch: failed: the site has customers\n"


def test_outlasts_an_election(controller):
    Perch(controller(NO_QUORUM, NO_QUORUM, DELETED))("delete", "site")


def test_refused_means_that_nothing_changed(controller, nobody):
    said = Perch(f"{nobody},{controller(NO_QUORUM)}")("delete", "site", exits=1).stderr
    assert said.startswith("perch: refused:") and "nothing was changed" in said
    assert "there is no quorum" in said and f"{nobody}: cannot connect" in said


@pytest.mark.parametrize("answers", [(UNKNOWN, NO_QUORUM), (HANG_UP, CONFLICT)])
def test_a_later_no_does_not_settle_an_unknown_outcome(controller, answers):
    assert Perch(controller(*answers))("delete", "site", exits=1).stderr.startswith("perch: outcome unknown:")


def test_status_prefers_a_controller_that_has_a_leader(controller):
    cut_off = controller((200, {"verdict": "no_leader"}))
    assert Perch(f"{cut_off},{controller((200, {'verdict': 'healthy'}))}").json("status")["verdict"] == "healthy"
    assert "no_leader" in Perch(cut_off)("status", exits=1).stdout


def test_a_drain_waits_for_every_node_through_a_passing_block_and_an_election(controller):
    perch = Perch(controller(drains("draining", "draining"), drains("done", "blocked"), NO_QUORUM,
                             drains("done", "draining"), drains("done", "done")))
    assert perch.json("drain", "host-0", "host-1") == drains("done", "done")[1]


@pytest.mark.parametrize("then, why", [(drains(), "undrained meanwhile"), (drains("draining"), "not done after")])
def test_a_drain_that_is_not_done_never_exits_0(controller, then, why):
    result = Perch(controller(drains("draining"), then))("drain", "host-0", "--timeout", "1s", exits=1)
    assert why in result.stderr and result.stdout == ""


@pytest.mark.parametrize("arguments", [[], ["status"], ["--api", "nowhere", "status"], ["drain"], ["frobnicate"],
                                       ["apply", "-f", "/no/such/file"], ["drain", "a", "--timeout", "-1"]])
def test_bad_input_exits_2(arguments):
    result = Perch()(*arguments, exits=2)
    assert result.stderr and not result.stdout
