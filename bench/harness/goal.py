from dataclasses import dataclass


@dataclass(frozen=True)
class Goal:
    limit: float
    is_ceiling: bool

    def met_by(self, figure):
        return figure <= self.limit if self.is_ceiling else figure >= self.limit

    def __str__(self):
        return f"at {'most' if self.is_ceiling else 'least'} {self.limit:,}"


def at_most(limit):
    return Goal(limit, is_ceiling=True)


def at_least(limit):
    return Goal(limit, is_ceiling=False)
