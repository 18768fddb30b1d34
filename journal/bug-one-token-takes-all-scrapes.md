# One token can take all the room for scrapes, or for uploads, and other tokens then get 503

Bug GD18. Open. Effect: security.

**Found by** an independent test of the guards, GD18.

**How it showed.** One token's scrapes made up to a tenth of another's fail. Two slow uploads kept an admin's apply out.

**Cause.** The room for scrapes and for bodies is one pool for all tokens.

**Until it is fixed.** Revoke a token that does so.

**Test.** `tests/interop/test_one_token_takes_all_scrapes.py` and `tests/interop/test_one_token_takes_all_uploads.py`. No fix has
been tried.
