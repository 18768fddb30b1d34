# A growing border takes its host past `memory_mb`

Bug KN68. Open. Effect: overload.

**Found by** a reading of [G512](bug-lab-ignores-memory-for-borders.md), and then repeated on real processes.

**How it showed.** A customer with 90 MB of routes was moved to border A's host, of 200 MB. A reflector then sent 110 MB of routes that nobody imports. That host reached 245 MB, while two others were idle. Without the move none passed 200.

**Cause.** The planner keeps no room for a border to grow. And a border heeds only its own `memory_mb`: on a full host it even keeps routes that it may discard.

**Tried.** No fix. The border would have to be told that its host is full, as a sandbox is, in a way that an older shadow replays alike.

**Until it is fixed.** Leave each host as much free memory as `borders.memory_mb`.

**Test.** `tests/interop/test_border_outgrows_its_host.py`.
