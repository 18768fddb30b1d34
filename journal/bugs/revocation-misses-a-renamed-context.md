# `perch revoke` said that admin.yaml had the list, and had left it out

Bug RD6. Fixed. Effect: security.

**Found by** an independent tester.

**How it showed.** The site had been given another `name` in that file. `perch` went on showing the admin's token to the revoked controller.

**Cause.** The site was looked for by name, and the message did not depend on whether it was found. `replace-controller` had the same fault.

**Fix.** It is found by its authority's certificate, and the message says what was done.

**Test.** `tests/cli/test_renamed_context.py`.

**Cost.** None. Repeat any revocation that was made with a renamed site.
