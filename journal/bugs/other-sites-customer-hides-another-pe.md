# A customer in a joined site with the RD of another vendor's PE hides that PE's route from another tenant

Bug ZA3. Open. Effect: routing.

**Found by** an independent test of [the fix for YD2](customer-first-hides-another-pe.md), ZA3.

**How it showed.** The other tenant's branch had no route after 20 s, and the status had no problem. It was also seen once with a customer of the same site whose VPN is `external`.

**Cause.** A border shows a hidden route only to its own client. So a sandbox in another site never sees the stranger, and keeps the RD.

**Narrowed.** A new customer [is refused such an RD](other-pe-with-the-same-rd.md), unless `site.own_rds` says that no stranger has it. What is left needs an untrue list, or a customer that was stored before.

**Considered, not tried.** A notice from border to border to client would mend the joined site. It would not mend an `external` VPN, whose route wins at the operator's reflector. That part is [a bug of its own](other-pe-with-the-same-rd.md).

**Until it is fixed.** Let Perch hand out RDs, or keep hand-written ones unique in the whole backbone.

**Test.** `tests/interop/test_other_sites_customer_hides_another_pe.py`.
