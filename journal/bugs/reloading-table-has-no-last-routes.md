# A table that moves into or out of the kernel has no last routes until it has been sent again

Bug GK5. Fixed. Effect: routing.

**Found by** the author of [tables in user space](../every-customer-has-a-table.md), and confirmed by an independent test.

**How it showed.** A table outgrows `fast_path_mb`, and owner and shadow are killed just as the gate logs `event=table_reloaded`. Packets are lost until the replacement has learned their route again:
for 0.3 s in the test, whose router answers at once. Five seconds later the same fault costs none.

**Cause.** The gate drops the table before the owner sends it again, and so does the standby at about the same time.

**Considered.** Keeping the table through the reset that asks for a new one. The owner takes a reset to mean that the table is out of use, so it would tell peers of withdrawals that the gate lacks.
A copy made by the gate itself, which would need every change applied to both tables, with the stream's group ids.

**Fix.** The node asks for a whole table in its acknowledgement, and the owner does as after any gap: the old table forwards until the new one, which is built in the right place, is swapped in.
As with any table that is sent whole, the old one goes out of use [if that takes over a second](slow-whole-table-has-no-last-routes.md). An owner of 0.2.1 overlooks the request, and the table moves with the customer's next host.

**Test.** `tests/interop/test_table_beyond_the_kernel.py`.
