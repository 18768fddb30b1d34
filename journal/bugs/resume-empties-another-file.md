# `perch patch --resume` emptied a file that was no log

Bug XB5. Fixed. Effect: drain.

**Found by** an independent test of the controllers' fixes, XB5.

**How it showed.** `--log` named a JSON file of one line without a newline. Its content was gone, and a patch began.

**Cause.** [The repair of a write that was cut short](full-disk-leaves-half-a-file.md) removed any unended last line that began with `{`, even the only one.

**Fix.** A first line is removed only if it begins as the line with a log's nonce does.

**Tests.** `tests/cli/test_patch_promises.py`.

**Cost.** None.
