import pytest
from perch_program import ROOT, running_lab


@pytest.fixture(scope="module")
def running_site():
    with running_lab(ROOT / "tests/cli/site.yaml") as perch:
        yield perch
