# The page says "Refused" of an undrain that was done

Bug WB3. Open. Effect: status.

**Found by** an independent test of the web page, WB3.

**How it showed.** A host that was off was undrained, with Refill ticked as it is by default. The page said "Refused", but the host takes customers once it boots.

**Cause.** `undrain` in `web/drain.js` makes two requests, and reports the refill's refusal as that of the whole.

**Until it is fixed.** Untick Refill for a host that is off. After a refusal, look whether the node is still drained.

**Test.** `tests/web/test_page_after_faults.py`. No fix has been tried.
