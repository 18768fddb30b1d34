# Another document with an earlier `request_id` was answered 200 and not stored

Bug GD4. Fixed. Effect: config.

**Found by** an independent test of the guards, GD4.

**How it showed.** A provisioner sent two documents under one order number. The second got the first's answer, and its customer did not
exist.

**Cause.** A repeat was known by its id and author alone.

**Considered.** A digest of the parsed document would allow a repeat to be laid out anew, but would change between releases. Tickets go by
the bytes too.

**Fix.** A revision keeps a digest of its request's body and of the arguments that decide its effect. Another digest or action gets 400. A
revision that was stored without a digest gives its answer only if all that the request asks for is stored.

**Test.** `RequestId.*` in `tests/controller/stored_changes_test.cc`; `tests/interop/test_request_id_drops_a_change.py`.

**Cost.** A new last field of a revision's signature, which the last release skips. A repeat must have the same bytes.
