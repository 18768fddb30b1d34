"""Both borders restart and send large tables anew, under churn, each in the order of its own reflector."""

import pytest
from lab_program import FILES, Lab

pytestmark = [pytest.mark.long, pytest.mark.alone]


def test_no_router_notices(tmp_path):
    with Lab(tmp_path, "run", FILES / "both-borders-lost.yaml", "--no-pin", "--report", "report.json") as lab:
        assert lab.report()["violations"] == []
