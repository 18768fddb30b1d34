# Choosing between two borders' copies of a route

Topic: routes. A sandbox still infers which copy is older, under [numbered rules](../src/border/rules.md) that Spin checks. Following one border for each RD lost in the model.

## The problem

[The first fix](bugs/route-goes-back-in-time.md) for a slow border grew case by case, and left three wrong answers: a route [went back after 10 s](bugs/route-goes-back-after-a-long-lag.md),
[one reflector's drain hid the other's copy](bugs/one-reflectors-change-hides-the-other.md), and [a returning reflector brought withdrawn routes back](bugs/returning-reflector-brings-routes-back.md).
The plan was to delete it, and follow one border for each RD.

## The options

`spec/borders.pml` has two routes of one RD and three changes, in five worlds. Each cell is `spec/check borders -DRULE=n -DWORLD=n`.

| design | one lags | one is drained | one loses its routes and returns | they differ at will | one stalls |
| --- | --- | --- | --- | --- | --- |
| plain BGP | goes back | holds | goes back | holds | holds |
| follow one | holds | is worse | holds | loses a route, or is worse | waits |
| 0.2.1, roughly | goes back | is worse | goes back | is worse | holds |
| **the rules** | holds | holds | holds | holds | holds |

Following one is sound only if the copies never differ for good. That is true of a site's own routes, but not of those that came by two reflectors: if the followed one's reflector is drained,
the sandbox must look at the other copy, and then needs the order again. It would also tie each route's delay to one border, through every move of it.
Following one for the site's own routes alone would have added a mechanism and deleted none.

| also considered, not built | why not |
| --- | --- |
| asking a border whether it has caught up | It cannot speak for its reflector, where the tests' lags are. |
| a notice that a border is whole again | It misses a reflector that loses its own source, and a border of 0.2.1. |
| remembering each withdrawn route | It is exact, but a second table. A mark on the other's copy and 64 bits for an RD do the same in the model. |

## What each change gains alone

Each is a weakening in the model, which fails without it.

| change | without it |
| --- | --- |
| Bad news holds nothing back, and only marks the other copy. | A drain picks the standby. |
| Copies match whatever their LOCAL_PREF. | Under a drain, each new or changed route is worse for 10 s. |
| A hold is long if nobody misses the held copy. | A route goes back after 10 s. |
| Withdrawals that are owed make the other's new routes wait. | A returning reflector brings routes back. |
| A debt is paid only by the route that it was for. | One route's withdrawal excuses another's. |
| The border whose copy was last in use breaks a tie. | Of two new copies that wait, the old one can win. |

## Wrong guesses

- **"To be older, a copy would have had to miss a state."** Borders do skip states, as their table is their queue. The model's third counterexample was that; the random test had never skipped one.
- **A count of owed withdrawals is enough.** Three patches to the count each failed in the model, before the mark replaced them.
- **The lagging border loses a tie,** and then **the latest evidence wins.** Both passed the model with four changes, and failed the random test with twenty.
- **A returning table is taken after the sandbox has read the withdrawals.** The model assumed so and held, and the lab still misdelivered. The border is seconds behind, so its withdrawal can be the second.
- **Evidence from held copies can go.** It is not needed for safety, but without it the slower border was taken for the faster.

## Cost

`routing/border_pair` grew from 503 lines to 676, and nothing was deleted. A change for the worse now takes as long as the slower border, as a withdrawal always did. The first of two withdrawals writes the route twice.
In a table of 300,000 routes on a busy machine, both borders' withdrawals of a route took 1.5 to 1.6 µs against 0.4 to 0.8, their changes 2.6 to 2.7 against 1.5 to 2.5, and a new route 1.1 against 0.9 to 1.1 (three runs each).
In the simulator, with 600,000 routes and 1,500 changes a second, route delay at 99% stayed 3.1 ms. While a reflector returned it rose from 1.7 to 2.6 s, and the hosts' CPU time by 7% (one seed each; other changes lie between the builds).
On real processes with a hold time of 9 s, an office's longer AS path took effect after 0.2 s in 0.2.1. It now took 7.5 s with one border cut off from the receiver, and 14 s with it cut off from the sender (one run each).
If only one reflector changes a route's PE and then loses the route, while its border keeps the session, the withdrawn copy is used for up to 110 s where it was 10, [as long as its PE answers pings](bugs/withdrawn-copy-outlives-its-pe.md).

## What no design can do

A sandbox that has heard "100, then 90" from one border and then "100" from the other, and nothing more, cannot know whether the second is late or the first is drained.
In the first case the better copy is older, and in the second the other is worse. The same goes for a route that one has announced and withdrawn, and the other then announces. Such a copy counts after 10 s.
