# One token can take all the room for scrapes, or for uploads, and other tokens then get 503

Bug GD18. Fixed. Effect: security.

**Found by** an independent test of the guards, GD18.

**How it showed.** One token's scrapes made up to a tenth of another's fail. Two slow uploads kept an admin's apply out.

**Cause.** The room for scrapes and for bodies is one pool for all tokens.

**Fix.** A token gets half of each pool: 8 of 16 scrapes, and 128 of 256 MiB of configs. Open clears no longer count toward the room for queries.

**Test.** `tests/controller/tokens_apart_test.cc`, `tests/daemon/body_room_test.cc`, `tests/interop/test_one_token_takes_all_scrapes.py` and `tests/interop/test_one_token_takes_all_uploads.py`.

**Cost.** One token can no longer upload two configs of over 64 MiB at once. The leader may hold 16 scrapes, not 8.
