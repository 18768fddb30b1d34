# A growing border takes its host past `memory_mb`

Bug KN68. Fixed. Effect: overload.

**Found by** a reading of [G512](lab-ignores-memory-for-borders.md), and then repeated on real processes.

**How it showed.** A customer with 90 MB of routes was moved to border A's host, of 200 MB. A reflector then sent 110 MB of routes that nobody imports. That host reached 245 MB, while two others were idle. Without the move none passed 200.

**Cause.** The planner keeps no room for a border to grow. And a border heeds only its own `memory_mb`: on a full host it even keeps routes that it may discard.

**Fix.** A border's hosts [keep twice its memory free](../room-for-a-border.md), and customers leave for that as soon as a report shows it short. The test passed four times in four.

**Cost.** A border still heeds only its own `memory_mb`. It can outgrow a host that it has to itself, or one whose customers have nowhere to go, or treble before they have gone.

**Test.** `tests/interop/test_border_outgrows_its_host.py`.
