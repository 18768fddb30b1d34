# The page says "Refused" of an undrain that was done

Bug WB3. Fixed. Effect: status.

**Found by** an independent test of the web page, WB3.

**How it showed.** A host that was off was undrained, with Refill ticked as it is by default. The page said "Refused", but the host takes customers once it boots.

**Cause.** `undrain` in `web/drain.js` makes two requests, and reports the refill's refusal as that of the whole.

**Fix.** Refill is offered only for a host that is up. If it fails even so, the dialog says that the node is undrained.

**Test.** `tests/web/test_page_after_faults.py`.

**Cost.** None.
