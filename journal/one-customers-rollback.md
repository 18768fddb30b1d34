# One customer's rollback, and trials that hold up nobody else

Topic: operating. A rollback has an extent, which may be one customer or one revision. Other changes pass a trial if they would also be valid once every trial had lapsed.

## The problem

In a trial as a carrier, one token cut a customer over and another added an order. The only rollback was the whole site's, and a provisioner could not use it.
A revision with `--confirm-within` refused every other change, even an operator's `perch disable`.

## One mechanism

`rollback_to()` already merged what each later revision had replaced. It now takes an extent, and merges only what lies within. The whole site, one customer, one revision and a lapsed trial
are all that call, and end in the same `Catalog::apply()`. So the holds, and the rule that a sandbox takes away before it gives, needed no change.

## Keeping the way back open

| option | verdict |
| --- | --- |
| Refuse all other changes | What [there was](revisions.md#confirming). |
| Keep the former config in the indexes of claims, targets and prefixes | Three indexes with one entry for each name, and nothing for templates or pairs. Each new rule would need a twin. |
| **Rehearse:** plan the change together with the rollback of all trials | No rule is written twice. It costs each change a decoding of every open trial, which was not measured. |

One rehearsal is enough for all the orders in which trials can end, since every rule is about two customers, or a customer and the site. A rule about three would break that.
The site's size is not rehearsed, so a site at its limit can fail to bring back a larger config. The lapse is then tried again, and the status says why.

## A disable during a trial

Letting it pass is not enough: the lapse would switch the port on again. Comparing configs does not find it, as the trial may have shut the same circuit, and the disable then changes nothing.
So each trial lists what was switched, and its rollback copies those flags.

## A trial outlasts the history

A portal can make 100 revisions within a trial. Its record and what it replaced stay until it ends, with a gap behind them that no other rollback crosses.

## Release 0.2.1

It looks for a trial only in the latest revision, and would silently keep any other. So as long as a later change has passed a trial, the trials are stored under a key of format 6, and 0.2.1 refuses to lead.
That key is written only if no controller that answers is of 0.2.1. Asking all of them, as a second pair of borders does, would bar a disable whenever one was down. Those that answer are a majority, which is enough.
