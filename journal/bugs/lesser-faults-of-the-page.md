# Five lesser faults of the page

Bug QW8. Fixed. Effect: status.

**Found by** an independent tester, in a browser, at 2e35e728.

**How it showed.** "21 affected" stood above "All 22". A patch with `--only host` said "finished, 4 / 4" and no more. A disabled circuit jumped to its table's end. A dead host plotted a live "0 pps". `perch-lab up` did not mention the page.

**Cause.** In turn: the link counted a border; the report did not have the roles; the site lists disabled circuits last; the plot took any answer for a measurement; an omission.

**Fix.** The link has no count. The report has `roles_left_out`. Circuits are sorted by name. A node that is not up has no rate. The lab says where the page is.

**Test.** `tests/web/test_page_misleads.py`, `test_a_node_that_is_not_heard_has_no_rate` and `test_disabled_circuits_keep_their_rows_and_their_customer_is_not_called_serving`; `tests/cli/test_patch_windows.py`, `test_the_report_names_the_roles_that_were_left_out`. The two changes of wording have none.

**Cost.** None.
