#!/usr/bin/python3
"""Times the page over 12 sites of 2,500 customers, from opening a URL until the whole answer is drawn.

The customers are real sandboxes, placed and shadowed, but all except two a site have no routers and no traffic."""

import re
import statistics
import time

from browser import open_page
from running_site import eventually, running_fleet

RUNS = 5
VIEWS = [
    ("/", "30,000 / 30,000"),
    ("/customers", "Customers: 30,000"),
    ("/customers?after=customer-2000", "Customers: 30,000"),
    ("/customers?search=customer-1234-site-7", "12 of 12 sites"),
    ("/customers?search=198.18.4.5", "Customers: 12\n"),
    ("/site/site-7", "owners"),
    ("/site/site-7/node/host-1", "Next page"),
    ("/site/site-7/customer/branch-0/routes", "best"),
]


def customer(site, i):
    return {"name": f"customer-{i:04}-{site.name}",
            "circuits": [{"name": "shop", "vni": 900000 + i, "switches": ["127.0.0.1"], "addresses": [f"198.18.{i // 64}.{i % 64 * 4 + 1}/30"]}]}


def time_view(page, path, pattern):
    page.driver.get(page.origin + "/icon.svg")  # so that the page is loaded afresh
    start = time.monotonic()
    page.go(path)
    eventually(lambda: re.search(pattern, "".join(page.texts("main"))))
    return time.monotonic() - start


with running_fleet("tests/web/twelve-sites.yaml") as fleet:
    for site in fleet.sites:
        site("POST", "/v1/apply", {"customers": [customer(site, i) for i in range(2498)]})
    for site in fleet.sites:
        eventually(lambda: site.ask("GET", "/v1/status")[1].get("customers", {}).get("protected") == 2500)
    with open_page(fleet.sites[0].urls[0]) as page:
        page.go("/")
        page.sign_in(fleet.file)
        for number, (path, pattern) in enumerate(VIEWS):
            times = [time_view(page, path, pattern) for _ in range(RUNS)]
            print(f"{path:45} median {statistics.median(times):.2f} s, longest {max(times):.2f} s", flush=True)
            page.picture(f"large-{number}")
    for role in "controller-0", "io-0", "host-0":
        texts = [site.fetch(f"https://{site.nodes()[role]['address']}:7481/metrics")[1] for site in fleet.sites]
        times = [1000 * float(re.search(r"^perch_measuring_seconds\S* (\S+)", text, re.M)[1]) for text in texts]
        print(f"figures of {role:33} median {statistics.median(times):.2f} ms, longest {max(times):.2f} ms", flush=True)
