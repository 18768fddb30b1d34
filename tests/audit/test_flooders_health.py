"""A customer loses packets for 15 s, and the status says `healthy` throughout."""

from types import SimpleNamespace

from .checker import answers
from .test_excuses import CUSTOMER, FAULT_AT, excuses


def convictions(flooding: str, what: str = "flood", loses_one_in: int = 2) -> list[object]:
    lost = [SimpleNamespace(at=FAULT_AT + tenth / 10, flow=0, turn=loses_one_in * tenth) for tenth in range(1, 150)]
    looks = [{"verdict": "healthy", "start": at, "at": at} for at in range(FAULT_AT, FAULT_AT + 20)]
    story = SimpleNamespace(name=CUSTOMER.name, lost=lost, record=SimpleNamespace(diary={"status": looks}))
    flood = {"what": what, "side": [flooding], "flooding": flooding}
    return list(answers.check_health_in_gaps(story, excuses(flood)))


def test_a_customer_over_its_own_limit_leaves_the_site_healthy() -> None:
    assert not convictions(flooding=CUSTOMER.name), "convicted"


def test_control_one_that_suffers_from_anothers_flood_does_not() -> None:
    assert convictions(flooding="another")


def test_nor_does_one_whose_gate_is_starved_while_it_floods() -> None:
    assert convictions(flooding=CUSTOMER.name, what="overload")


def test_nor_does_a_flooder_of_whose_packets_none_arrives() -> None:
    assert convictions(flooding=CUSTOMER.name, loses_one_in=1)
