# A provisioner could test guesses of the site's passwords unseen

Bug GD12. Fixed. Effect: security.

**Found by** an independent test of the guards, GD12.

**How it showed.** `perch apply --check` of the site exited 1 with a wrong `md5_password`, and 0 with the right one. The audit log had
neither.

**Cause.** A provisioner may give the site if it is unchanged, and that comparison included the secrets. No dry run was recorded.

**Considered.** Only recording the denials. They are rationed, and the guessing would still work.

**Fix.** A provisioner's site is refused if it has any password but `<redacted>`. A dry run's 403 is recorded. A provisioner can still
compare a customer's password, which it may also set.

**Test.** `Secrets.OfTheSiteCannotBeGuessedByAProvisioner` in `tests/controller/stored_changes_test.cc`;
`tests/interop/test_dry_run_confirms_a_password.py`.

**Cost.** A provisioner whose documents have the site's real passwords must leave the site out, or redact them.
