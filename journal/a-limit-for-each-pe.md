# A limit on routes for each PE

Topic: routes. A customer with partners gives each other PE the whole of `limits.routes`, and `limits.memory_mb` bounds their sum.

## The problem

With one limit for all partners, somebody had to be chosen when they broke it together. Perch took a PE that had a tenth of the routes and was mostly filtered, or else waited 2 s and closed a session, or else took the largest, and pardoned smaller ones later.
A bank with 600 routes [paid for a florist's 450](bugs/partner-pays-for-a-leak.md).

## Whom to choose

Under a sum of 1,000, one of the two must lose routes. Only history tells which of them leaked, and a sandbox that restarts has none: it sees 600 and 450, in any order. So no design that goes by the routes alone both keeps the sum and spares the bank.

A review found that this is no proof for every design. A share for each partner in the config would do both. So would, after a restart, counts that the gate or the leader had kept. Neither was tried, so the limit for each PE is a choice.

| option | the bank loses |
| --- | --- |
| the largest PE goes | all, whenever it is larger than the leak |
| the PE whose route breaks the limit goes | all, if the leak stops at 399 and the bank adds two |
| routes beyond the limit are refused | each new route while any leak lasts, and some old ones at each restart of a session |
| the PE that has lately grown most goes | all, beside a slow leak; and "lately" is a guess |
| **each PE has the limit to itself** | nothing, until memory is full |

These were argued, not built. The last needs no history, no timer and no threshold, and does not close a session for holding a second copy.

## Cost

The sum of all partners' routes is bounded only by memory, where [the choice remains](bugs/partner-pays-for-memory.md). A PE's paths are counted over all sessions to the backbone, so while one of two is down it may have twice the limit.
Release 0.2.1 counts the sum again, and discards a PE of a customer that is over it.
