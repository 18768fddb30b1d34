# Bounding what one customer costs

Topic: packets. Slices end by a cost that is computed from sizes, memory is counted as allocated, and a config that would take too long is refused. A fuzzer checks the bounds.

## The problem

Slices counted prefixes, and memory was prefixes times a constant. But the customer chooses everything else: how long
its attributes are, which prefixes it sends, whether its routers read. Four scripts showed the result on a running site.

| what the customer did | before | now |
| --- | --- | --- |
| 18 routers stop reading 1,024 routes of 3.9 kB | 74 MB of send buffers under a limit of 16; a drain crashed owner and shadow | the drain takes 0.2 s |
| 1,024 paths of 972 ASes, and a policy of 40 patterns | the watchdog ended both hosts | no session ends; another customer's ping loses nothing |
| one list of 50,000 prefixes, named by 100 policies | both hosts crashed | refused; with a shorter list the sandbox takes 1 MB |
| 562,500 IPv6 /128s in clusters of nine | 21 MiB counted, 156 resident | 148 counted, 156 resident |

The shadow replays the owner's slices, so a slice that kills one kills both.

## Where a slice ends

| option | why not, or why |
| --- | --- |
| Read the clock, and write into the journal where the slice ended | Exact, and needs no model. But every loop would need a position in the journal, the simulator would stop being repeatable, and one costly step would still be unbounded. Not built. |
| Count bytes of attributes | It misses policies, long path lists and many peers. Not built. |
| **Compute a cost from sizes** | Equal in every copy. The model can be wrong, so a fuzzer measures it. |

The cost must not depend on anything that differs between copies. So a hit in the render cache is charged as a miss, and
a prefix is charged for the trie nodes that it might make, not for those that it did.

Then each unit had to become small. One UPDATE can put 1,000 prefixes through 1,000 terms, so it is now read over
several slices, from an offset kept with the connection. One logged change can become 128 UPDATEs of 4 kB, so what does
not fit a pull goes to the peer's backlog, which needed no new state. One prefix can have 700 long paths, so imports,
copies and BMP's walk can stop inside its list. What is left whole is one route through one policy, and config bounds that.

## AS path patterns

RE2 is linear in the text, but builds its automaton lazily, and falls back to a slow engine when that outgrows its
memory. Its API cannot say in advance which patterns will. One search of a path of 970 ASes (`as_path_experiment`):

| pattern | RE2 | built in advance |
| --- | --- | --- |
| `_174_` | 23 µs | 22 µs |
| `^([0-9]+_)*174_.*_175$` | 25 µs | 22 µs |
| `1.{6},` | 34 µs | 23 µs |
| `1.{30},` | 1,655 µs | refused |
| `[0-5].{500},` | 51,070 µs | refused |

A bound that is safe for RE2 would refuse ordinary policies. And its cache, of up to 256 kB a pattern, cannot be counted.
A path has only 14 different characters, so we build the whole automaton when the config is checked, and refuse a large
one. That is 350 lines that a library would have spared us; the tests hold them against RE2. `\b`, flags and named
classes are no longer accepted.

## Memory

We first meant to keep one figure that is equal in every copy. That needs a trie whose shape does not depend on its
history, and it can never see a pool's page that one route keeps alive. So each copy counts what it really allocated,
and the owner writes its figure into the journal with each slice. The old estimate only says which UPDATE made it grow.

A snapshot must be taken in one step, and 700 slow peers hold megabytes in TCP buffers. The buffers are now shared with
the snapshot and copied only if they change, and they travel in chunks of their own.

## Config

A prefix list is compiled once, and travels once in a copy. Static routes are written in slices. But a config is still
parsed, journalled and compiled in one step, and we bound that step by refusing configs. **This costs capacity:** about
20,000 prefix ranges where 50,000 were allowed, 700 neighbours for 1,024, and 2,200 static routes for 10,000. Even so the
step may take 10 ms, twice the bound of any other. Sending a config in pieces and switching when it is compiled would
lift both limits. It was not built.

## The fuzzer

libFuzzer's instrumentation and the sanitizers distort both time and memory, and this machine has no instruction
counters. So `cost_fuzz` plays seeds in the ordinary build, with jemalloc. It times each call by the thread's CPU clock,
repeats a seed that seems too slow up to six times, and keeps each step's shortest time. It found these in our fixes:

| seen | cause |
| --- | --- |
| 120 MB under a limit of 64 | Backlogs grew faster than closed sessions' backlogs were freed. |
| a slice of 7 ms with 492 idle peers | Each first feed of an empty table looked at 4,096 buckets for free. |
| a config of 21 ms with 52 static routes | Each of 64 next hops chose the best path again. |
| 14 ms to free a sandbox | Each of 400 backlogs had a budget of its own. |
| slices of 6 and 7 ms | A /128 costs a trie five times what a /24 does. |
| slices of 5.1 and 5.5 ms | Each slow peer has a trie of its own, so they are never in the cache. |
| 57 kB counted, 186 allocated | ACLs and circuits were left out. |

Against the code as it was, it fails most seeds: for memory that was not counted, slices of up to 125 ms, a config of
34 ms, and chunks of up to 45 MB.

### Four configs just over 10 ms

A run of 20 minutes on a busy machine failed 4 of 1,080 seeds, each with a config that took 10.1 to 10.7 ms. All four passed
when they were replayed. The thread's CPU clock leaves out waiting, but not a slower core: on the same busy machine, 30 runs of
one seed took 5.0 to 10.2 ms for the same step, most near 5.5 and the rest near 9. Six runs in a row can all be slow.

That was half of the cause. callgrind showed that three of the seeds did work that grows with the product of two sizes,
which `config/cost.cc` does not charge for. The bound and the fuzzer are unchanged.

| seed | cause | before, ms | after, ms |
| --- | --- | --- | --- |
| 777305105 | Each of 673 neighbours unpacked its circuit twice, with all its switches, for the VNI and the MTU. | 5.5 to 9.1 | 1.6 to 3.0 |
| 1953848371 | the same | 4.9 to 5.6 | 1.6 to 2.5 |
| 3689592851 | Each of 536 policies hashed the names of all 535 prefix lists. They are now indexed once. | 5.8 to 9.6 | 3.8 to 6.5 |
| 1460868698 | An archive called `resize()` for each byte: a third of the instructions of this seed's configs. | 5.4 to 11.3 | 4.5 to 7.8 |

The times are the longest `configure` of `cost_fuzz --slower 1000 SEED`, in 4 or 10 runs of each build in turn. The last seed
has the least margin: a config is still unpacked once for the journal and once for the table.

## Wrong guesses

- *Close the peer with the largest backlog.* A test closed healthy routers: with 20 peers we read faster than we send, and
  the backlogs were our own doing. Now reading waits for sending when backlogs might not fit, and the peer that is closed
  is the one that has not read for longest.
- *A feed ends with its last bucket.* Prefixes that it had never sent could still be in the backlog, and End-of-RIB
  overtook them. That was possible before too; a test had passed by the luck of a hash.

## What it cost

The machine was too busy for timing, so these are millions of instructions in the table's `announce`, `pull` and `work`,
counted by callgrind in `routing_bench`.

| | before | after | |
| --- | --- | --- | --- |
| `pass_through/to_1` | 1,813 | 1,848 | +2.0% |
| `pass_through/to_28` | 4,986 | 5,100 | +2.3% |
| `first_feed/1` | 2,437 | 2,495 | +2.4% |
| `walk/flush` | 6,211 | 6,499 | +4.6% |
