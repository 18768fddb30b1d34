"""A provisioner's token begins uploads of the largest size, and sends their last bytes one a second. An admin applies a
small file."""

import threading
import time
from contextlib import suppress

import pytest
from api_requests import SITE, Api, new_token, run_perch
from perch_site import Site

pytestmark = pytest.mark.long

LARGEST = 128 << 20


def trickle(stream, stop):
    with stream, suppress(OSError):
        for _ in range(150):
            if stop.wait(1):
                return
            stream.sendall(b" ")


def apply_beside_uploads(world, uploads):
    site = Site(world, hosts=1, io_nodes=1, controllers=3)
    site.apply({"site": SITE})
    token, stop = new_token(site, "orders", "provisioner"), threading.Event()
    for _ in range(uploads):
        orders = Api(site, token, site.json("status")["leader"])
        head = (f"POST /v1/apply?ticket={orders.ticket()} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n"
                f"Content-Length: {LARGEST}\r\n\r\n")
        stream = orders.connect()
        with suppress(OSError):  # it has been turned away
            stream.sendall(head.encode() + b" " * (LARGEST - 200))
        threading.Thread(target=trickle, args=(stream, stop), daemon=True).start()
    time.sleep(10)
    result = run_perch(site, "apply -f -", "".join(["customers:\n", *(f"  - name: shop-{n}\n" for n in range(40))]))
    stop.set()
    return result.stderr


def test_one_tokens_uploads_fail_no_change_of_anothers(world):
    assert apply_beside_uploads(world, 2) == ""


def test_control_with_one_upload(world):
    assert apply_beside_uploads(world, 1) == ""
