# Replacing a controller broke a node.yaml that the operator had edited

Bug DU4. Fixed. Effect: recovery.

**Found by** an independent test of durability and the operator's tools, DU4.

**How it showed.** With `---`, CRLF or a byte-order mark, the new controller did not start. An address in quotes stayed as it was. The command
reported success.

**Cause.** It edited the text by patterns, and did not check the result. It also replaced a link to admin.yaml by a file, and passed over one that it
could not read in silence.

**Fix.** `cli/access/node_file.h` makes each change both in the parsed values and in the text, and keeps the text only if the two agree. Otherwise the
values are printed anew, and the old text is kept as node.yaml.old. Printing alone would lose everybody's comments. All files are parsed before
anything is revoked. Links are followed, and an unreadable admin.yaml is named.

**Cost.** None.

**Test.** `tests/interop/test_replacement_breaks_edited_files.py`.
