"""What the page says of two faults that come one after the other, in a site with borders."""

import os
import re
import signal

from browser import open_page
from running_site import eventually, running_fleet


def test_each_fault_has_its_time_and_borders_are_no_customers():
    with running_fleet("tests/web/borders.yaml") as fleet:
        [site] = fleet.sites
        with open_page(site.urls[0], [site]) as page:
            page.sign_out()
            page.type("token", site.token)
            border = site("GET", "/v1/customers/border:a")
            os.kill(fleet.pid_of(site.nodes()[border["gate"]]), signal.SIGKILL)
            eventually(lambda: any(each["age_s"] > 5 for each in site("GET", "/v1/incidents")["incidents"]))
            os.kill(fleet.pid_of(site.nodes()[border["owner"]]), signal.SIGKILL)
            page.sees(border["owner"] + " is ", "#incident p")
            [headline] = page.texts("#incident p")
            assert re.search(border["owner"] + r" is \w+ \(\d+ s later\)", headline), headline
            assert "Customers affected: 4 " in headline and "Borders affected: border:a" in headline, headline
            page.go("/site/site-0/incidents?customer=BRANCH-0")
            page.sees("branch-0", ".filters + .panel td")
