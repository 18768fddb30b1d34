"""`perch` reaches a lone controller that is too busy to finish a handshake in the usual second."""

import select
import socket
import socketserver
import threading
import time
from contextlib import suppress

from test_answers import DELETED, controller, keys, perch_for  # noqa: F401


def test_a_change_is_made_though_each_handshake_takes_two_seconds(perch_for, controller):  # noqa: F811
    host, port = controller(DELETED).split(":")

    class SlowRelay(socketserver.BaseRequestHandler):
        def handle(self):
            time.sleep(2)
            with suppress(OSError), socket.create_connection((host, port)) as behind:
                other = {self.request: behind, behind: self.request}
                while data := (ready := select.select(list(other), [], [])[0][0]).recv(65536):
                    other[ready].sendall(data)

    with socketserver.ThreadingTCPServer((host, 0), SlowRelay) as relay:
        relay.daemon_threads = True
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        try:
            assert "deleted" in perch_for(f"{host}:{relay.server_address[1]}")("delete", "site").stdout
        finally:
            relay.shutdown()
