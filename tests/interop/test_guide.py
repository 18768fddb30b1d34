"""docs/attaching-a-router.md works when it is followed line by line."""

import re
from pathlib import Path

from guide import assert_prints, steps
from perch_site import Site
from world import eventually

PAGE = Path(__file__).parents[2] / "docs/attaching-a-router.md"


def test_the_page_can_be_followed(world):
    site, router = Site(world), world.machine("router")
    page = PAGE.read_text()
    for example, own in zip(("192.0.2.11", "192.0.2.12", "192.0.2.20"), (*site.io_addresses, router.address)):
        page = page.replace(example, own)

    def run(script):
        if not script.startswith("perch "):
            return router.run(script)
        return "".join(site.perch(arguments) for arguments in re.split(r"^perch ", script, flags=re.M)[1:])

    for script, shown in steps(page):
        if shown:
            eventually(lambda: assert_prints(run(script), shown), within_s=30)
        else:
            run(script)
    assert not site.crashed()
