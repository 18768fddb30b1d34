# A router that sends our routes back

Topic: routes. An echo is known at import, by our AS or by the sandbox's own mark. It never competes, and under `max_prefix` it is not kept.

## The problem

FRR sends a route back to the neighbour that it came from. Perch took such echoes for routes like any other: they [counted toward `max_prefix`](bugs/own-routes-trip-the-prefix-limit.md), and with `allowas_in` they
beat their own original once that was a last resort, [at its PE](bugs/echo-beats-a-silent-router-at-its-own-pe.md) or [at another](bugs/old-echo-beats-a-silent-route.md).

## Which routes are echoes

| option | verdict |
| --- | --- |
| Each path with our AS ranks below a silent router's | A hub's real backup has our AS too, and would lose to a dead router. |
| The path ends in that of another path of the prefix | So does a backup to the same office through a hub. |
| **It bears this sandbox's `origin:ADDRESS:0`** | Exact: it has left this very table. The mark existed for `local_as`, and now goes to each neighbour with `allowas_in`. |

An aggregate can inherit the mark from a part, so one with AGGREGATOR is judged by its path alone. So is the echo of a router that strips extended communities. GRACEFUL_SHUTDOWN on a silent router's route stays for those.

## What becomes of them

A tally of loops, left out of the count, was built before and undone. It needed a bound of its own, a check at each change of verdict, and a way back.
Not to keep them needs none of the three: they take no room, a higher `allowas_in` asks for them again and they are counted as they come, and no release is handed any.

## Cost

`perch show routes` does not list the loops of a neighbour with `max_prefix`, and a router that leaks only loops keeps its session. One that cannot be asked for its routes again is reset by a higher `allowas_in`.
Back on 0.2.1, new echoes count again.
