# Random seeds and planted faults before 0.2

Topic: runs. Fresh seeds found one crash, and 8,000 passed after the last fix, where 100,000 were planned. Of 35 planted faults, 33 were caught, and two were missed in searches that were cut short.

All ran at idle priority on a machine whose load was 50 to 310, often with about one core. That is why the counts are low.

## Seeds

| code | seeds | options | verdict |
| --- | --- | --- | --- |
| c0158eb | 2,000 from 71,000,000 | none | 1,978 passed, **1 crashed**, and the 21 behind it in its batch did not run |
| c0158eb | 2,000 from 71,002,000 | `--backbone borders` | 1,939 passed, **4 crashed**, 57 did not run |
| c0158eb | from 71,004,000 | `--plain` | stopped after about 1,000, with no failure |
| with the fixes of G530 and G430 | 2,500 from 71,010,000 | 500 each with none, borders, `--plain`, `--two-builds` and `--forwarding host` | all passed |
| 59a8e24 | 8,000 from 72,000,000 | 2,000 each of the first three, 1,000 each of the others | all passed |

All five crashes had the exception of [G530](bugs/io-node-aborts-after-its-last-customer.md). The first was traced, and its batch passes now. A fault that shows in one seed of 10,000 could well remain.

## Planted faults

Seven patches are new: two for the lease, one each for the fence, for rule 9 and for the last routes' deadline, and two for a border's filter. Each was caught.
The simulator's 28 patches were tried on the code of the fourth row. `scripts/mutate` was limited to 127 seeds in place of 20,000, and caught 19.

Three of those took a second run. The two for borders first gave errors, since an interrupted run had left a patch in the tree. `last-routes-never-expire` first removed only one of two guards, and so was no fault.

The other nine were missed in 127 seeds. They were then run by `scripts/simulate` directly, and each seed that is named passes without the patch.

| fault | then tried | caught |
| --- | --- | --- |
| `table-not-fenced` | the second of two guards removed too | 7 of 10; seed 1 |
| `frames-never-expire` | `gate_down --forwarding host`, after a miss in `late_frames`, whose pauses are too short | 2 of 25; seed 21 |
| `segments-do-not-wait` | `--forwarding host` | 4 of 300; seed 72 |
| `expiry-not-awaited` | `--forwarding host` | 2 of 300; seed 167 |
| `expiry-not-passed-on` | `--forwarding host` | 1 of 300; seed 248 |
| `gone-host-wrote-nothing` | `split_restart` | 7 of 300; seed 11 |
| `gate-alone-vetoes` | more `chaos`; two gates that forward by their tables now count as its reason too | 8 of 1,500; seed 318. None in 300 of `split_restart`. |
| `silence-is-leaving` | 1,027 seeds of `chaos` in all, and 300 of `split_restart` | **never** |
| `refusal-is-proof` | 1,327 seeds of `firewall` in all | **never** |

**So random seeds are no longer known to guard the rule that silence is not leaving.** Our guess, not checked: the leader proposes no term while a gate and its owner are both silent, so the split must fall just after a term was committed. A second reason was found later: each patch removed only one of two guards, as the next gate also waits for a silent member's grant.
The patches now remove both, and `NextGateOfUnheardMembers` in `tests/ownership/gate_fsm_test.cc` catches them in either form.

The lab's seven patches ran on two shared cores, at 39942eb. Five were caught. For the other two the run **without** the patch failed, so the script gave errors:

- `leader-cut-off` had no leader when the lab came to read the config. Its controllers had waited up to 1.5 s for a core.
- `steady` offered only 1,878 of 2,000 packets a second. It passed as the next patch's control.

Those two patches were then run with no control, and each failed for the reason that it names.

## Open bugs

[G430](bugs/failed-static-route-returns-after-a-crash.md) is fixed. [G490](bugs/slow-frr-drops-a-restarted-sandbox.md) has a likelier cause, inside FRR, and no fix.
P12, G301, B55, R31, U10, L8, L14 and Z22b were read and left open: each needs a new mechanism, or many runs on a quiet machine. `tests/docs` finds a marked test for each; those tests were not run here.
