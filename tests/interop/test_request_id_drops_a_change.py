"""A provisioning system gives its order number as `request_id`, and sends a second document for the same order."""

from api_requests import SITE, Api, new_token
from perch_site import Site


def send_two_documents(world, second_id):
    site = Site(world, hosts=1, io_nodes=1)
    site.apply({"site": SITE})
    orders = Api(site, new_token(site, "orders", "provisioner"))
    assert orders.change("POST", "/v1/apply?request_id=order-4711", {"customers": [{"name": "head-office"}]})[0] == 200
    status, answer = orders.change("POST", f"/v1/apply?request_id={second_id}", {"customers": [{"name": "branch"}]})
    is_stored = orders.get("/v1/customers/branch")[0] == 200
    assert (status == 200) == is_stored, answer


def test_another_document_with_the_same_id_is_stored_or_refused(world):
    send_two_documents(world, "order-4711")


def test_control_with_another_id(world):
    send_two_documents(world, "order-4712")
