"""What every feature of a sandbox must live through."""

from collections.abc import Iterator

from perch_site import Site
from world import eventually


def upheavals(site: Site, customer: str) -> Iterator[str]:
    """Drains the customer's host, drains its gate and kills its host. It yields a name after each."""
    for part in ("owner", "gate"):
        node = site.customer(customer)[part]
        site.perch(f"drain {node}")
        yield f"drained-{part}"
        site.perch(f"undrain {node}")
    eventually(lambda: site.customer(customer)["protected_as_site_allows"])
    owner = site.customer(customer)["owner"]
    site.kill(owner)
    eventually(lambda: site.customer(customer)["owner"] != owner)
    yield "crashed"
    site.start(owner)
