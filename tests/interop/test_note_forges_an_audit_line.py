"""An operator's token claims the site for a patch, with a note that has a quotation mark."""

import re

from api_requests import Api, log_of, new_token
from perch_site import Site
from world import eventually

FIELDS = "event=audit sequence=9 who=admin role=admin from=192.0.2.9 status=200 request="


def audit_records_in_the_log(world, note):
    site = Site(world, hosts=1, io_nodes=1)
    Api(site, new_token(site, "noc", "operator")).change("POST", "/v1/patch/night", {"note": note})
    eventually(lambda: 'status=200 request="POST /v1/patch/night' in log_of(site, "controller-0"))
    lines = [re.findall(r'(\w+)=("(?:\\.|[^"\\])*"|\S*)', line) for line in log_of(site, "controller-0").splitlines()]
    return [dict(fields)["request"] for fields in lines if {("event", "audit"), ("who", "admin")} <= set(fields)]


def test_a_note_makes_no_audit_record_in_anothers_name(world):
    records = audit_records_in_the_log(world, f'x" {FIELDS}"DELETE /v1/tokens/billing deleted=true" rest="')
    assert records == ['"POST /v1/tokens name=noc role=operator"']


def test_control_with_no_quotation_mark(world):
    records = audit_records_in_the_log(world, f"x {FIELDS}DELETE /v1/tokens/billing deleted=true")
    assert records == ['"POST /v1/tokens name=noc role=operator"']
