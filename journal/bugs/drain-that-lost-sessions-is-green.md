# On the page, a drain that lost sessions is as green as one that is safe

Bug WB2. Fixed. Effect: status.

**Found by** an independent test of the web page, WB2.

**How it showed.** A session was broken while an I/O node drained. The node's tile had a green "drained", and the drain a green "done". Only the text beside the drain tells of the loss.

**Cause.** The badges in `web/drain.js` and `web/views/site.js` go by the drain's state, and not by `lost_sessions`.

**Fix.** Both badges go by `drainState`, and are a red "lost sessions".

**Test.** `tests/web/test_page_after_faults.py`.

**Cost.** None.
