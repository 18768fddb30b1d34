"""Faults that take both hosts of a border. Any other fault can be aimed at a border as at a customer."""

from .. import plan
from .faults import Faults


class BorderFaults(Faults):
    def _hosts_of(self, borders):
        return {self._seats["borders"].get(each.name, {}).get(seat) for each in borders for seat in ("owner", "shadow")}

    def lose_both_borders(self):
        return self._dark(self._hosts_of(plan.BORDERS))

    def lose_a_border_and_a_customer(self):
        return self._dark(self._hosts_of([self._aim]) | {self._seats["owner"], self._seats["shadow"]})
