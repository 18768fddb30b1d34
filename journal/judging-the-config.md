# Judging the config, and not the edit

Topic: controllers. One function judges the config that an edit would leave, whatever the edit. A problem is excused only as far as a config that was stored whole has it too.

## The problem

Eight checks each asked what kind of edit they had before them, and most excused a rollback because it "brings back what was once accepted". Since `--customer` and `--only` that was false: an old customer met today's site.
A trial's way back was rehearsed as a rollback, and so was excused too. That gave [one prefix to two partners](bugs/rollback-gives-a-prefix-to-two-partners.md), and the stored problem then excused the service for good.

## Options

| option | verdict |
| --- | --- |
| Take the excuse out of the two checks that had leaked | The next rule would need its own. And a trial that closes an open service of 0.2.1 could not lapse. |
| List all problems before and after, and refuse if the list grows | A service's problems are pairs of prefixes, which can be millions. A narrower overlap would be a new entry. And it costs a pass over the site for each apply. |
| Excuse only what the present config has | The step that closes an old problem could never be undone, and a restore to a blank site has no present. |
| **Precedents** | Each rule is asked for a problem that a given config lacks. Only the customers that the edit changes are looked at, or all if the site changes. |

| edit | its precedents |
| --- | --- |
| any | the present config |
| a rollback of a part | also the config just before what it undoes, with the site of that time |
| a restore, a rollback of the whole site, the end of a trial | also the result itself |
| the rehearsal of the trials' way back | only that way back as it stood before the edit |

`Catalog::find_problem()` is not given the `Edit`, so no rule can ask its kind. Two rules are about what a document may ask for, and stayed outside: a new identity's address and RD, and the keys of a site that never change.

## Wrong guesses

- **Judging a lapse against the config from before its trial.** Two trials may each close one stored problem, and the second lapse would be refused for ever. So a way back is judged at each edit, and not again at its end. A trial that a leader of 0.3.0 has let an edit pass was not judged so.
- **Letting the present config excuse a rehearsal.** The edit may remove that very excuse.

## Machines and time

A way back [no longer waits](bugs/way-back-waits-for-a-controller.md) for a silent controller or for the sessions of a pair of borders, and the rehearsal now includes the site's size.
It still waits for gates to let a VNI go, and for a node that lacks the format: the leader tries a lapse again each second.

## Cost

The least time of 60 dry runs by the API, in a site of 2,500 customers with 30 neighbours each. Each build ran once, on two crowded cores, where the medians were up to twice as long.

| an apply of | before | after |
| --- | --- | --- |
| one customer | 2.4 ms | 2.3 ms |
| one customer, once a tenant is renamed | 2.6 | 2.8 |
| one customer, beside a trial of another | 2.9 | 3.6 |
| one customer, beside a trial of the site | 23 | 14 |
| one customer, beside a trial of 500 | 20 | 26 |
| the site | 19 | 20 |

**Tests.** `tests/controller/whole_config_test.cc`. Its `RandomEdits` draws applies, trials, rollbacks, renamings and restores, and after each has a blank site judge the stored config. It has no routes and no faults.
