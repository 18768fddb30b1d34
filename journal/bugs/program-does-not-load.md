# A program whose code had a certain length could not be started

Bug G600. Fixed. Effect: tests.

**Found by** `scripts/test`.

**How it showed.** `security_test` ended at once with "cannot apply additional memory protection after relocation". It could have been any program, `perchd` too.

**Cause.** mold 1.10 puts `.tbss` straight after the code, and begins the RELRO segment there. This code ended 5 bytes short of a page's end, so the first data lay in the next page, and RELRO began in one that was not mapped.

**Fix.** We link with `-z separate-code`, which starts a new page after the code. Turning RELRO off would have cost its protection.

**Test.** None of its own, as any edit changes the length. The same objects were linked both ways: that program failed without the option, and passed with it.
