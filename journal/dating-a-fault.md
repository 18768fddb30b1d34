# Dating a fault

Topic: failures. An outage runs from the last evidence of health, which each leader stores for the next.

## The problem

A replacement sandbox counts its deadlines from the fault, and is told the fault's age by the leader, through its gate.
Where no living node had seen the fault, the leader used the time since its own election. That was wrong both ways:

- `blackout.yaml`: the whole site is off for 60 s. The new leader is seconds old, and routes were **stale for 162 s**.
- `old-leader.yaml`: every node restarts in 2 s, under a leader 95 s old. The replacements took themselves to be too
  late, cleared their F bits, and the reflectors dropped **9,412 routes**.

Writing tests for it (`tests/controller/outage_test.cc`) showed three more errors of the same kind, each 35 s in its
test. The age of an outage was stored only when a term was made, so the time from then to the next leader was lost. A
second fault during a recovery was dated by itself after a change of leader. And reading showed that a gate's testimony
left out its own pauses, and that an order which had waited in a paused node's socket was taken for fresh.

The common cause: the code estimated when a fault happened, from whatever was at hand.

## Options

Only the last was built; the others are argued.

| option | verdict |
| --- | --- |
| Use no date at all. Every session offers 30 s, so a peer that still holds routes was left at most 30 s ago, and every replacement has 50 s from its own start. | The least guessing. But no session could have a hold time over 15 s, any outage over 30 s would flush, and 50 s is less than `crash-80-no-copy.yaml` needs (58 s). |
| Take a fault that no living process saw to be overdue | Safe with any clocks. But a restart of 2 s that includes the leader withdraws every route of the site, and then announces it again. |
| A site clock that leaders hand on: followers watch the leader's key, and so can time the gap | Exact for a change of leader. It cannot span a loss of power, which is the case that failed, so it would be a second mechanism. |
| Keep the last *evidence of health*, and store it with the wall clock | Chosen. |

## The design

The leader no longer asks when the fault was. For each customer it keeps one time that only moves forward: the latest at
which it has evidence that the customer was served and not recovering. Any fault that matters is later than that. So
evidence that is missing, late or stored a second ago makes an outage look longer, which costs graceful restart at
worst, and never the promise. A first and a second fault need no telling apart, as there is no health between them.

Every term carries this age, that of a planned move too: such a term may start long after it was made, as a repair.

Messages are dated by their reader's clock. A report echoes the leader's latest stamp, an order echoes the node's, and
the fabric already echoed stamps. So time in a socket counts, with no clocks compared.

**One guess is left.** No monotonic clock runs through a loss of power everywhere, and peers do not say how long they
have waited. So no design can both keep routes through a short blackout and know that it was short, without a wall
clock. The leader stores one record a second: its wall clock, and the customers whose evidence is over 2 s old. The next
leader adds the time that has passed and 3 s for error. A clock that is ahead, or behind the record, lets the routes go
early. So does one that the kernel does not call synchronised, unless the same machine stored the record and has run since:
it may have stood still during the blackout.
The wall clock does not matter while the customer's gate or owner lives, as their reports overtake the record.

## Results

How far the age that the gate is told is from the truth, in `tests/controller/outage_test.cc`:

| | before | the test now allows |
| --- | --- | --- |
| all nodes restart under a leader 95 s old | +96 s | 0 to +1.5 s |
| the site is off for 60 s | -60 s | 0 to +7 s |
| three changes of leader during an outage | -35 s | 0 to +13 s |
| the site is lost again while recovering | -35 s | 0 to +7 s |

The 3 s add up with each change of leader in one outage. We accept that.

On real processes, with seeds 1 to 3, `blackout.yaml` now has routes stale for 71 to 72 s, and `old-leader.yaml`
withdraws none.

## A wrong guess

We first meant to count as evidence a gate's report that names no silence. But a node does not blame others for its own
pauses, so a gate that wakes after a minute names none, though the owner died a minute ago. Only a positive statement
counts: the owner's own report, or when the gate last heard it.

## A new customer

A new customer had no evidence at all, which stands for 24 h. In 1 simulator seed of 100,000 (87870, `restart`) the leader
stored its record in that state, and the site lost power 0.3 s after the customers were created, before the next record.
After 17 s off, the reflectors dropped 534 routes. No outage of a customer is older than the customer, so its creation now
counts as its first evidence, and that seed's outage is dated at 23 s. A restored customer that a gate still holds is not
new, and waits for reports as before. One that had to wait long for its first host, and fails within a second of getting
it, is dated from its creation: too long, which is the safe side.
