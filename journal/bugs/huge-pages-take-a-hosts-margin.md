# Huge pages took a chance share of a full host's memory

Bug HP1. Fixed. Effect: overload.

**Found by** `feeds-on-a-full-host`, in which a host once took 121 MB of the 120 that it may.

**Cause.** Beyond 32 MB a host's heap grew by huge pages. What those add depends on where the allocator's blocks happen to end, and on what the kernel has free.
The same programs were run in turn, with huge pages and with the kernel told to give none (`PR_SET_THP_DISABLE`):

| | a host's peak, MB |
| --- | --- |
| huge pages | 115.4, 114.1, 114.8 |
| none | 112.6, 112.8, 112.6 |

So they were nearly all of the scatter. The failed run's other megabytes were [mapped code](../tests-on-eight-cores.md#a-hosts-memory).

**Fix.** A host's heap has no huge pages. To give none only to a host that is short of room would have kept their code, for a gain that [was within the noise](../an-index-that-gathers.md#before-and-after) and 4% of every host's memory. `experiments/huge_pages` has the patch.

**Cost.** A copy takes a third longer in the benchmark. [A whole site is no slower](../main-job-after-format-7.md).

**Test.** `test_a_host_with_little_room_feeds_its_tables_without_an_index`, whose limit is unchanged. It failed only by chance.
