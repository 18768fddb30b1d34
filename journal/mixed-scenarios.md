# Ten mixed scenarios, and what they found

Topic: testing. Ten scenarios that mix every key and step, and the five faults in Perch that they and random ones found.

**The problem.** Each earlier scenario tried one thing on ordinary customers. Ten new ones mix every key and step
([lab.md](../docs/lab.md) lists them). Beside them we played random small files, some with strict expectations, and a
dozen odd ones by hand. All ran on one shared machine, unpinned, so they show verdicts and not speed.

**Faults in Perch.**

| seen | cause | fix, and its test |
| --- | --- | --- |
| `nearly-full`: 206 MB on a host that was given 200 | The controller planned 85% of a host by the sandboxes' own count. Resident memory was 43 MB plus 1.1 times that count (measured from 81 to 146 MB), so a host filled to plan was past the 90% at which it refuses tables. | A host now tells the leader of less memory than it has. Peak 173 MB. |
| A random file: one customer of seven on a paused host had no stand-in, and BFD fell | The gate learns from each TCP segment whether the owner waited for its shadow. A quiet owner that had once not waited sent no other segment until its next keepalive, so the gate took the shadow to be behind. Meanwhile the API said "protected", but a silent owner was replaced only after 1.5 s. | The owner sends an empty segment. `tests/sim/silent_owner_test.cc` |
| `coming-and-going`: customers added 30 ms before their host died were reset | An owner does not wait for a shadow that is copying, so the first sessions opened unprotected. | A new sandbox waits for its first copy, within the usual 250 or 700 ms. The same file |
| Once hosts offered less, the older `no-room` went over its limit, with shadows growing | Owners that left an overfull host kept it as their shadow, and no other had room. A shadow cannot refuse a table. | It is given up. `tests/controller/placement_test.cc` |
| A move of the gate cancelled an acknowledged move of the owner | A customer's record holds one request. | The second waits, or is refused. `tests/controller/move_test.cc` |

`nearly-full` also failed its first drain with some seeds, when the last free place ended up on the owner of the last
shadow. A drain now [makes room](making-room.md). One seed of twelve still fails, as it draws more routes than four
hosts can hold.

**Still open.**

- `no-room` went over its limit once more in 12 runs, and in another way: 141 to 179 MB within two seconds of the lone
  host becoming full, with no move under way. [A feed's index](first-feed.md) makes a jump of that size, and a full host
  now builds none. That it was this jump is likely, not shown: four more runs before the fix, and four after, all stayed
  under 145 MB.

**Faults in the lab.**

- A `when` step missed the phase of 18 of 60 small moves, which began and ended between two polls. It now polls eagerly
  from before its time, and reads the events too: 0 of 60.
- A slow reader without graceful restart keeps a dead session for longer than the hold time. Packets that took a
  covering route meanwhile were called misdelivered, not lost.
- On a starved machine a router's BFD waited its turn behind 500 tables, up to 533 ms, and in `hub` four sessions fell
  with no fault. It has a queue of its own now.
- The load of a customer that was not yet served went to other sites.

**Wrong guesses.** `mostly-ipv6` at first expected no reset when a gate is paused under BFD, or when a gate and an owner
are killed together. [Neither is promised](../docs/guarantees.md), and we changed the file. `nearly-full` draws its
tables' sizes from the seed, and its first drain failed with seeds 3 and 4. We gave them all one size, and then took
that back: nobody had shown that there was no room. For the missing stand-in we first blamed a config change that came
during the pause; the loss had begun before it. The first test of that fix passed without it, because its shadow was
away long enough to be replaced. Giving up a shadow at first made 250 terms in ten seconds: its host still had the copy,
so it was chosen again.
