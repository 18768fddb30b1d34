# A border that was short of CPU read nothing from its busiest clients for a hold time

Bug G513. Fixed. Effect: overload.

**Found by** `slow-hosts-under-churn.yaml` with `--backbone borders`, seed 36686. With direct peering it passed.

**How it showed.** The lab counted nine resets, all of the three large customers: "the session between the sandbox and its border was silent for its hold time". Perch itself ended no session, as a hold timer waits for unread input.

**Cause.** A border reads its clients in turn, for 100 µs each, and has 200 µs for that in a slice. On a quarter of a core it cannot keep up with 10,000 changes a second, so all 700 clients had input, and a round took 350 slices.
By the silences that was about 9 s. A small customer's buffer has room for so long. A large one's window closed, with its KEEPALIVEs behind it.

| option | |
| --- | --- |
| Let the lab excuse a closed window | It would then excuse a border that had stopped reading, too. |
| More of the host's time for a border's routing | Its shadow's replay would need still more, which customers' shadows would lose. Argued only. |
| Shorter turns | A window opens only by 1,460 bytes, so that gains a factor of two at most. Argued only. |
| **One more turn in each slice, for a client with over half its buffer unread** | Chosen. It is drawn by lot, so no cursor is added to the saved state. |

**It is not enough on a host that is slower still.** In the next run, which had another lab beside it, there were five such silences, in a direction that was not recorded. In one by itself, cut short after 27 s, the longest was 7.2 s.
That host spent only a twelfth of its time on long work.

**Test.** `tests/border/crowd_test.cc`: `AClientWhoseWindowHasClosedDoesNotWaitForARoundOfAllTheOthers`.

**Cost.** Clients that flood get up to 100 µs more of a slice among them, beside its 800 for reading and writing. If hundreds of windows are closed at once, each waits nearly as long as before.
