# `perch apply -m "neues Büro"` was refused as too long

Bug GD22. Fixed. Effect: status.

**Found by** an independent test of the guards, GD22.

**How it showed.** An umlaut or a dash got "must be one line of up to 200 characters".

**Cause.** Comments, request ids and a patch's note had to be ASCII, and the refusal did not say so.

**Fix.** They follow the rule for descriptions, which also checks that the text is UTF-8.

**Test.** `Comment.MayBeAnyLineOfUtf8` in `tests/controller/stored_changes_test.cc`; `tests/interop/test_comment_beyond_ascii.py`.

**Cost.** None.
