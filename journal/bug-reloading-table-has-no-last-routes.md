# A table that moves into or out of the kernel has no last routes until it has been sent again

Bug GK5. Open. Effect: routing.

**Found by** the author of [tables in user space](every-customer-has-a-table.md), and confirmed by an independent test.

**How it shows.** A table outgrows `fast_path_mb`, and owner and shadow are killed just as the gate logs `event=table_reloaded`. Packets are lost until the replacement has learned their route again:
for 0.3 s in the test, whose router answers at once. Five seconds later the same fault costs none.

**Cause.** The gate drops the table before the owner sends it again, and so does the standby at about the same time.

**Until it is fixed.** Set `fast_path_mb` so that all tables fit. The status says `fast_path_lost` if they do not.

**Test.** `tests/interop/test_table_beyond_the_kernel.py`.
