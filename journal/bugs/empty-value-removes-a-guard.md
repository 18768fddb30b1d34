# An empty value removed a password, an ACL or a policy

Bug GD5. Fixed. Effect: config.

**Found by** an independent test of the guards, GD5.

**How it showed.** A file with `md5_password: !!Secret99` or `acl_in: ""` was applied, and the key was gone from the stored config.

**Cause.** The reader looked for tags that start with `!`, but libyaml has expanded `!!` by then. And empty text stands for none in the model.

**Fix.** Only YAML's tags for text, numbers and truths are taken, and only on a value. Empty text is refused, but for descriptions, messages and
the names of terms. `Null` and `NULL` are no value, as in YAML. A neighbour with a template may still give an empty policy: that is its only way
to do without the template's, stored configs have it, and it is printed back.

**Tests.** `tests/config/document_test.cc`; `tests/interop/test_empty_value_removes_a_guard.py`.

**Cost.** A file that said `""` for none must leave the key out. Perch has never printed such a key, so backups open as before.
