# A key that was given twice under `<<` was accepted

Bug RD5. Fixed. Effect: status.

**Found by** an independent tester.

**How it showed.** A mapping of defaults had `rate_kbps` twice. The first value was stored, where most readers of YAML take the last.

**Cause.** The merge dropped a key that it had already, also one from the same mapping.

**Fix.** It compares only with the keys that were there before that mapping, so the repeat is refused as any other is.

**Cost.** Such a file is now refused.

**Test.** `NamesTheLineAndKeyOfEachMistake` in `tests/config/document_test.cc`.
