# Which tests became weaker after 0.2.1

Topic: testing. Every test and checker that was changed or deleted after af2ea8cd was read by a reviewer who wrote none of them. Nearly all that ask less follow a declared change of the product; one hid a bug that had come back.

The method was that of [the earlier review](review-of-changed-tests.md), but by reading alone: no test was run against a broken build. PR numbers are those of the independent list of promises.

## Weaker

| test | what it no longer asks | verdict |
| --- | --- | --- |
| `waiting_packet_move_test.cc`: five `Outlives…` cases and `PolicedPacket` are deleted, `IsNotSentByAReplacedOwnerThatWakes` expects no delivery, and `DeferredPacket` sends 50 ms later. granted_frames_test.cc is deleted. | That a packet which waits for a neighbour outlives its owner | **Not justified.** PR128 still stood in the manual, and the bug as fixed. [B39](bugs/crash-loses-waiting-packets.md) is back, by default too. |
| sim/parking_test.cc, deleted | That a host's crash loses nothing; that a stalled owner's fragments leave once; that packets keep their order beside punts during a move | The first is [declared](hosts-take-whole-frames.md). The other two are still promised, and lost their cases under `forwarding: gate` too. **Those should be restated.** |
| `window_test.cc`: four cases are deleted, and `ABurstThroughALongAcl…` lost its cheap customer | That a light customer passes at once beside 20 costly ones; that each of those gets some; that 40 together load a host for 30 ms at most | The wait is declared. But the new case has one flooder, and the largest left has two, so **no unit test has many** (PR130, PR133). |
| `QuietSwitch`'s case for KN16 | That the drain is never `done`. It may be, with `untested`. | No design can tell that switch from a router that is off, so the old case would block drains. But the drain exits 0 and a patch goes on, so **PR61 is weaker**. The guarantees now say so. |
| `border_pair_test.cc`: `MoreHoldsThanAreListedAllEnd` waits 110 s; `ARouteThatOneChangesAndLoses…` and `TheOtherMayChange…` send a notice; `ACopyInDoubt…` has a better copy | That a hold, or a withdrawn copy that stands in, ends within 10 s | Justified: 10 s contradicts [XD6](bugs/route-goes-back-after-a-long-lag.md). `AStandInKeepsThePromise…` bounds the new wait. [The cost](two-borders-copies.md#cost) is a withdrawn route in use for 110 s. |
| `shed_pes_test.cc`: four cases are replaced, and a leak grew from 98 routes to 101 | That all partners together keep within `limits.routes` | Justified by [a limit for each PE](a-limit-for-each-pe.md). Stricter on resets and on the innocent partner. |
| `test_looped_routes_meet_the_prefix_limit.py` | That a leak of loops ends its session | Justified: loops are discarded, and it now asks that they take no room. Another leak must still reset. |
| `routes_test.cc` | That `allowas_in` accepts the sandbox's own route | Justified by [the mark](echoes.md). The assertion is reversed, and as exact. |
| W5's two cases, deleted | That a PE which answers no probe is taken for alive | Justified: they modelled a dead PE. The new case drops real ICMP and also finds a crash. It lacks the reflector that speaks every 30 s. |
| `Traffic::changes_lead_to` | That a packet from the backbone stops at a covering route of the backbone | Justified by PR183, and only for a route that is changing. It is wider than the sandbox, which passes over such a route only if it may not send the packet on. |
| `tenants_test.cc`: eight `SoldCustomer` cases; one of `holds_test.cc`; the tests of LC4 and LC5 | That a change of `tenant` is refused, or keeps the customer | Justified by [the new rule](tenant-is-identity.md). The replacements ask more: id, label and token, also after each kind of undoing. |
| `SecondLosses.ASandboxThatIsLostWithBorderA…` | That B's routes leave another site at 25 s | Justified by DL3's fix. It gained a check that they are gone at 71 s. |
| `test_two_revisions.py` | That the second router is announced nothing; now, none of its own site's prefixes | Narrower on paper, as the new case has another office. It still finds the leak. |
| `test_crashes.py` | The case in which the spare hosts live on, which only the full tour had | Slightly narrower. `test_true_answers.py` keeps that case, with BIRD alone. |
| For 0.2.0: four interop files, earlier_offers_test.cc, and cases of `borders_test.cc`, `checkpoints_test.cc` and `ConfinedRoutes` are deleted. `test_disable_message.py` restarts every node. | Live work beside 0.2.0 | Justified by [one release back](one-release-back.md). `test_upgrade_reprocesses_routes.py` takes over the test of an upgrade's new rules. |
| Nine interop files begin on 0.2.1, and YF3's on whichever build it is given. The marks of LD6, ZF1 and YF3 are gone, and VA3's test. | The same | Justified, but they no longer repeat their bugs. Those four were **not mended**: they remain in the step from 0.2.0, as the changelog says. |
| `golden/5.sandboxes`, written anew | That the first sessions of format 5 can be taken over | Justified likewise. That 0.2.1 wrote the new file was not checked. |

## Gone with what they tested

| tests | verdict |
| --- | --- |
| express_test.cc; the shortcuts' checks in `Edge`, `strangers_test.cc`, `tunnel_filter_test.cc`, `neighbours_test.cc`, `sandbox_test.cc` and `frame_fuzz.cc`; `crash_guard_test.cc`'s lineup | Justified. The one case about routing moved to `packets_test.cc` whole, and `fib/differential.h` still compares the table with the sandbox. |
| The stand-in's cases in `packets_test.cc`, `sandbox_test.cc`, `known_pes_test.cc`, `gate_fsm_test.cc` and `pledges_test.cc`; the model's weakening 23 | Justified. The gate's cases now ask that no shadow is let out in a doubt. |
| io/parking_test.cc; the splices of `lan_rates_test.cc` and `security/test_nodes.py`; the tickets of `table_path_test.cc` and `neighbours_test.cc` | Justified: a gate parks nothing, so there is nothing to steal or recall. |
| Three cases of a stale reserve, in what is now `lost_hosts_test.cc`; the reserves' sleeps and parameters in three interop files | Justified: an owner that is cut off from other hosts still feeds its gate's table. Another case there now asks for forwarding where it asked for none. |
| `IsNotOvertakenByTheOwnerWhenThatIsBack`, in what is now `silent_owner_test.cc` | Justified. The other cases keep their assertions, and a new one bounds the loss under `forwarding: host` at 45 packets of 1,000 a second. None asks for order there. |

## As strict, or stricter

| tests | why |
| --- | --- |
| The lab's ledger, late frames and excuses, and `judge_test.cc`, `checker_test.cc` | Each excuse gained a direction, a bound or an exit. A reflector's cut is excused toward the backbone for its hold time, where it was for ever. |
| The lab's inlet, `Losses.ItsRoutesGoBy120Seconds…` | They know the tunnelled probe, which no customer's packet can be taken for. |
| `fence_check.cc` | It lost the stand-in's allowance. |
| The audit's case for G615 | The checker is unchanged. Perch got faster, which `NarrowGate` asks. |
| `Offer.IsWholeForARouter…`, with an outage of 35 s | The outage of 1 s is R42's case, which now asks more. |
| `bfd_in_restart_test.cc` | Without the mark, the echo still has to lose by preference. |
| The counters' three renamed cases | Gate and leader alone must now lose under a second, in `LostGate`. Counts that began anew must go on. |
| `perch_site.apply` with `--unchecked`; two API files with `compared=true` | The first has no other site to ask. The others would otherwise pass on the new 409, without the claims' veto. |
| `table_test.cc`, `table_stream_test.cc`, `empty_flood_list_test.cc`, `test_drained_reflector_picks_the_standby.py`, `AreRefreshedWithoutAGap` | The same faults, with the same or more assertions. |
| Three mutation patches | Each makes the same fault in the new code. |
| The other files | They lost a mark, gained cases, or follow a new name or signature. No scenario's load, limit or seed changed. |

## Three tests that failed once the changes were put together

Each was changed, and then checked by reading, by somebody else.

| test | what was wrong | verdict |
| --- | --- | --- |
| `SplitMove.StartsNoSecondOwnerWhenTheStandbyRestarts` | It named the host that a drain ends on, which depends on the order of two reports 3 ms apart. | As strict. It now also asks that the drain ends. |
| `Path.IsNotTakenForNarrowAfterAnOutage` | It expected the oldest segment in two pieces. The fall of the MSS leaves the window of one old segment, so there are 18, sent at once. | As strict but for their number. RFC 5681 would allow one. |
| `test_a_rollback_whose_outcome_is_unknown_is_not_called_safe_to_repeat` | Its mock did not answer `/v1/whoami`. | Its assertions are unchanged. |

Shrinking the window at a fall mended the second, but failed `Path.IsNotTakenForNarrowForGoodAfterHeavyLoss`, and was undone. That test passes only by its seed: after a lost probe the next comes 255 segments later,
which is over its megabyte at any size above 3,900 bytes. Counting that interval in bytes would mend both.

## Changed after fd3cb450

Each was changed by the author of its fix, and read by somebody else. Nothing was compiled, so the gaps in C++ remain.

| test | verdict |
| --- | --- |
| `window_test.cc`, whose socket's wait now follows from its reading | The cases of shedding keep their assertions. `…ForWhatAStallHasLeft` no longer asks that 256 kB are queued, but now that all 6,100 frames arrive. **`…ALightCustomerForAHold` is weaker:** its wait is 90 ms, and the fair rate begins at 100. The one case with a hold under that rate has a customer below the least rate. |
| KN21's, which applies without `--wait` | As strict. With `--wait` the fix of KN21b would have hidden the bug, and a new case has that. |
| The lab's pacer | The limit is unchanged, and late packets are a harder load. But it [passes a run with a stop](bugs/lab-drops-the-load-that-it-missed.md) that failed before. |
| A far route that is back unchanged | Sound: the router must hold that very variant, and must still hear of a route that stays away. **But the route stays awaited** until that router's next update of it. Meanwhile its packets are checked only for their customer. |
| The probe of P156 | Stricter. It reads the counter where the manual puts it, and asks for half the flood where it asked for one drop. |
| `test_failing_scenarios.py` | **The fleet's case had changed its backbone and seed.** The earlier one is back beside it. KN119b's mark is gone, though its scenario was not played again. |
| `scenarios/`, and the rest of `tests/scenarios` | They only gained files and cases. |
| The harness that [checked the promises](promises-of-the-third-release.md) | Its new allowances follow the manual, but two are wider. Throughout a change of pair it lets any route or config go back at a reflector, and not only for one pair's lag. And any double fault allows a counter the gap of 5 s. |

## Seen once, and not traced

On crowded cores, a short audit with no fault found the first packet of one IPv6 flow behind its second. That packet waits for neighbour discovery, at its sender and at the sandbox. Whether 0.2.1 does the same is not known.
