"""docs/openapi.yaml against the server. A new route needs an entry there, and a call in REQUESTS unless it is a GET
whose only parameter is a customer's name."""

import re

import jsonschema
import pytest
import yaml
from running_site import ROOT, running_fleet

API = yaml.safe_load((ROOT / "docs/openapi.yaml").read_text())
OPERATIONS = {(method.upper(), path): operation for path, item in API["paths"].items()
              for method, operation in item.items() if method != "parameters"}
ROLES = ["customer", "reader", "operator", "provisioner", "admin"]
BAKERY = {"name": "bakery", "circuits": [{"name": "shop", "vni": 999999, "switches": ["127.0.0.1"], "addresses": ["10.0.0.1/30"]}]}

# The method, the path, the body, and the status that is expected. They are made in this order.
REQUESTS = [
    ("POST", "/v1/apply?diff=true&confirm_within_s=600", {"customers": [BAKERY]}, 200),
    ("POST", "/v1/confirm", {}, 200),
    ("GET", "/v1/history/1", None, 200),
    ("POST", "/v1/rollback?dry_run=true", {"to": 1}, 200),
    ("POST", "/v1/rollback?dry_run=true", {"customer": "bakery"}, 200),
    ("GET", "/v1/history?customer=bakery", None, 200),
    ("POST", "/v1/restore", {"customers": []}, 400),
    ("POST", "/v1/apply?dry_run=true", {"customers": [{"name": "no name"}]}, 400),
    ("POST", "/v1/customers/bakery/disable", {"circuit": "shop", "message": "unpaid"}, 200),
    ("POST", "/v1/customers/bakery/enable", {"circuit": "shop"}, 200),
    ("POST", "/v1/customers/branch-0/clear", {"peer": "all", "kind": "prefix_limit"}, 200),
    ("POST", "/v1/customers/bakery/pardon", None, 200),
    ("POST", "/v1/tenants/bakery/rename?diff=true", {"to": "bakers"}, 200),
    ("POST", "/v1/borders/spread", {}, 409),
    ("DELETE", "/v1/customers/bakery", None, 200),
    ("GET", "/v1/customers/bakery", None, 404),
    ("GET", "/v1/customers?search=branch&limit=2&after=branch-0", None, 200),
    ("GET", "/v1/customers/branch-0/show/routes?view=received&limit=5", None, 200),
    ("GET", "/v1/customers/branch-0/show/claims?prefix=10.0.0.0/8", None, 400),
    ("GET", "/v1/customers/branch-0/show/awaited?customers=branch-0", None, 400),
    ("GET", "/v1/customers/branch-0/show/explain?prefix=10.0.0.2", None, 200),
    ("GET", "/v1/customers/branch-0/show/trace?source=10.9.9.9&destination=10.0.0.2&circuit=core", None, 200),
    ("POST", "/v1/customers/branch-0/ping", {"to": "10.0.0.2", "timeout_ms": 50}, 200),
    ("POST", "/v1/customers/branch-0/capture", {"gate": "io-0", "from": 0}, 200),
    ("POST", "/v1/customers/branch-0/move", {}, 200),
    ("POST", "/v1/drain", {"nodes": ["host-0"]}, 200),
    ("GET", "/v1/nodes/host-0", None, 200),
    ("GET", "/v1/moves", None, 200),
    ("POST", "/v1/undrain", {"nodes": ["host-0"]}, 200),
    ("POST", "/v1/refill", {"nodes": ["host-0"]}, 200),
    ("POST", "/v1/fence", {"nodes": ["host-0"]}, 409),
    ("POST", "/v1/patch/mine", {"note": "a test"}, 200),
    ("POST", "/v1/patch/mine/renew", None, 200),
    ("POST", "/v1/patch/mine/renew", {"report": {"outcome": "running", "run": 1, "left": ["host-0"]}}, 200),
    ("POST", "/v1/patch/mine/commands", {"nodes": ["host-0"]}, 200),
    ("GET", "/v1/status", None, 200),
    ("DELETE", "/v1/patch/mine", None, 200),
    ("DELETE", "/v1/nodes/nobody", None, 200),
    ("DELETE", "/v1/site", None, 409),
    ("POST", "/v1/tokens", {"name": "baker", "role": "customer", "customer": "branch-1", "sha256": "0" * 64, "expires_in_s": 60}, 200),
    ("POST", "/v1/tokens/baker/reinstate", None, 200),
    ("DELETE", "/v1/tokens/baker", None, 200),
]


def closed(schema):
    """The description lets answers grow, for the sake of clients. Here a key that it lacks is a fault."""
    if isinstance(schema, list):
        return [closed(each) for each in schema]
    if not isinstance(schema, dict):
        return schema
    return ({"additionalProperties": False} if "properties" in schema else {}) | {key: closed(value) for key, value in schema.items()}


def validate(value, described):
    described = API["components"]["responses"]["Error"] if "$ref" in described else described
    schema = described["content"]["text/plain" if isinstance(value, str) else "application/json"]["schema"]
    jsonschema.Draft202012Validator(closed({**schema, "components": API["components"]})).validate(value)


def operation_of(method, target):
    found = [key for key in OPERATIONS if key[0] == method and re.fullmatch(re.sub(r"\{\w+}", "[^/]+", key[1]), target.split("?")[0])]
    assert len(found) == 1, f"{method} {target} is not described"
    return found[0]


def all_requests():
    listed = {operation_of(method, target) for method, target, _, _ in REQUESTS}
    return REQUESTS + [(method, path.replace("{name}", "branch-0"), None, 200)
                       for method, path in OPERATIONS if (method, path) not in listed]


@pytest.fixture(scope="module")
def site():
    with running_fleet("tests/cli/site.yaml") as fleet:
        yield fleet.sites[0]


def test_every_route_of_the_server_is_described():
    sources = "".join(file.read_text() for file in (ROOT / "src/controller").rglob("*.cc"))
    routes = set(re.findall(r'Route\{\s*"(\w+)",\s*"([^"]+)"', sources))
    routes.remove(("GET", "/v1/customers/*/show/*"))
    routes |= {("GET", f"/v1/customers/*/show/{what}") for what in re.findall(r'what == "(\w+)"', (ROOT / "src/sandbox/query.cc").read_text())}
    routes.add(("GET", "/v1/whoami"))
    assert routes == {(method, re.sub(r"\{\w+}", "*", path)) for method, path in OPERATIONS}


def test_every_schema_is_sound():
    for schema in API["components"]["schemas"].values():
        jsonschema.Draft202012Validator.check_schema(schema)


def test_real_answers_fit_their_description(site):
    for method, target, body, expected in all_requests():
        print(method, target)
        operation = OPERATIONS[operation_of(method, target)]
        assert set(re.findall(r"[?&](\w+)=", target)) <= {parameter["name"] for parameter in operation.get("parameters", [])}
        if body is not None:
            validate(body, operation["requestBody"])
        status, answer = site.ask(method, target, body)
        assert status == expected, answer
        validate(answer, operation["responses"].get(str(status), operation["responses"]["default"]))


def test_a_borders_claims_fit_their_description():
    target = "/v1/customers/border:a/show/claims?prefix=0.0.0.0/0"
    with running_fleet("tests/web/borders.yaml") as fleet:
        status, answer = fleet.sites[0].ask("GET", target)
        validate(fleet.sites[0].ask("GET", "/v1/borders")[1], OPERATIONS["GET", "/v1/borders"]["responses"]["200"])
        validate(fleet.sites[0].ask("GET", "/v1/customers/border:a/show/awaited?customers=nobody")[1],
                 OPERATIONS["GET", "/v1/customers/{name}/show/awaited"]["responses"]["200"])
        validate(fleet.sites[0].ask("POST", "/v1/borders/spread", {})[1], OPERATIONS["POST", "/v1/borders/spread"]["responses"]["200"])
    assert status == 200, answer
    validate(answer, OPERATIONS["GET", "/v1/customers/{name}/show/claims"]["responses"]["200"])


def test_each_operation_takes_the_role_that_is_described(site):
    tokens = {"customer": site.new_token("customer", "customer", customer="branch-0"), "operator": site.new_token("operator", "operator"),
              "reader": site.new_token("reader", "reader", expires_in_s=3600)}
    for (method, path), operation in OPERATIONS.items():
        for role, token in tokens.items():
            # An unknown argument stops a change, but only after the role has been checked.
            status, answer = site.ask(method, re.sub(r"\{\w+}", "branch-0", path) + ("" if method == "GET" else "?no=1"), token=token)
            assert (status == 403) == (ROLES.index(role) < ROLES.index(operation["x-role"])), (role, method, path, answer)
            if status == 403:
                validate(answer, operation["responses"]["default"])


def test_a_provisioner_reads_as_an_operator_and_changes_only_what_is_described(site):
    token = site.new_token("provisioner", "provisioner")
    for (method, path), operation in OPERATIONS.items():
        status, answer = site.ask(method, re.sub(r"\{\w+}", "nobody", path) + ("" if method == "GET" else "?no=1"), token=token)
        is_allowed = operation["x-role"] == "provisioner" or (method == "GET" and operation["x-role"] != "admin")
        assert (status == 403 and "has the role" in answer["error"]["message"]) != is_allowed, (method, path, answer)


def test_exactly_the_operations_that_are_described_with_a_ticket_are_refused_without_one(site):
    for (method, path), operation in OPERATIONS.items():
        if method != "GET":
            status, answer = site.ask_as_it_is(method, re.sub(r"\{\w+}", "branch-0", path))
            assert (status == 428) == any(each["name"] == "ticket" for each in operation.get("parameters", [])), (method, path, answer)
            if status == 428:
                validate(answer, operation["responses"]["default"])
