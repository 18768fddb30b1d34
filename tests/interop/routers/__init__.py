from .bird import Bird
from .frr import Frr
from .gobgp import Gobgp
from .openbgpd import Openbgpd
from .router import Route, Session

DAEMONS = [Bird, Frr, Gobgp, Openbgpd]
