# A pasted character in `perch disable -m` made backups unrestorable and took away the shadow

Bug ST2. Fixed. Effect: config.

**Found by** an independent test of stored config, ST2, and a review of the design, DR1.

**How it showed.** A message with U+2028 or a C1 control was stored. `perch get config` and `perch restore` then failed for the whole site.
The shadow diverged, no copy could be made, and the owner could not be drained.

**Cause.** The handler had a weaker rule for text than the config's, and the catalog trusted whoever made an edit to have validated it. The
owner takes config unchecked, but its followers applied every rule for input.

**Considered.** Keeping such text, and letting the parser take it. libyaml refuses C1 controls before it parses, and the text would reach
terminals.

**Fix.** The catalog validates each customer that it stores, except in a rollback. `config/one_line.h` has the one rule for text. Hosts
check only a text's length, so they copy from an owner that still runs such a message.

In stored records and in backups, each byte of such a character is read as a space. The length stays, so a backup's digest is still checked
against the original bytes, and its history keeps its undos.

**Test.** `ShutdownMessage.*` and `Catalog.StoresNoInvalidCustomerWhoeverMadeTheEdit` in `tests/controller/stored_changes_test.cc`;
`tests/interop/test_disable_message.py`, which also upgrades a site that has stored such a message.

**Cost.** The leader validates each changed customer a second time. A document with such a character may be parsed twice.
