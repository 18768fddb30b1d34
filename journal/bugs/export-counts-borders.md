# The export counted the borders as customers

Bug ST7. Fixed. Effect: status.

**Found by** an independent test of the store, ST7.

**How it showed.** For a site with one customer, `perchd export` said "3 customers".

**Cause.** Borders are stored as customers are, and it counted the records.

**Fix.** It leaves them out, as the backup does.

**Test.** `tests/interop/test_export_counts_borders.py`.

**Cost.** None.
