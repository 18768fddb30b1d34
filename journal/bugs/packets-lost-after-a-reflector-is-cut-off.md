# Packets are still lost 10 s after one reflector is cut off

Bug KN119b. Fixed. Effect: routing.

**Found by** a run of `reflector-reboot` with borders, seed 53910, with adb467ed, on 32 cores that ran nothing else. Seeds 66104 and 70103 showed it too, and so do 30 customers.

**How it showed.** The reflector is cut off from 8 to 23 s, and its sessions time out by 17 s. Packets toward the backbone still went to it, as their PE, until 19.3 to 20 s.

**Cause.** Each border has one reflector. Border A keeps a lost one's routes until B says that its own has spoken since the question, so that a blackout of both flushes nothing. That is up to a keepalive's interval after the hold time.

**Fix.** A reflector that has timed out was lost within a keepalive's interval of its last word. So the question now says how long ago two such intervals ended, by the notice `early_loss`, and a reflector that has spoken since then has outlived it.
With equal hold times, the answer comes at once. 0.2.1 ignores the notice, and waits as before.

To ask before the hold time is over would need no notice. But the asker would have to keep an answer, and know when it no longer holds.

**Test.** `SilentReflector` in `tests/border/losses_test.cc`, at every phase of the keepalives. Five of its cases fail without the notice. The 30 customers then passed with three seeds; the whole scenario has not been played again.

**Cost.** Two reflectors now count as lost together if that is within one keepalive's interval, where it was two. Beyond that, the first one's border flushes its routes, and the other still keeps its own. Other sites' borders are asked about as before.
