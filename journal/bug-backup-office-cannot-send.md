# A backup office cannot send to the Internet from its public prefix

Bug BD13. Open. Effect: routing.

**Found by** an independent test of the borders, BD13.

**How it showed.** The gateway dropped all 40 packets of an office whose announcement was the worse one, as `unknown_pe`.

**Cause.** That office exports nothing, and a gateway knows only the PEs whose routes it imports.

**Until it is fixed.** Give the backup office a public prefix of its own as well.

**Test.** `tests/interop/test_backup_office_cannot_send.py`. No fix has been tried.
