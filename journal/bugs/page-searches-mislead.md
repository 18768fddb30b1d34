# The page's searches miss what is there, and its routes' selector can name the wrong view

Bug WB9. Fixed. Effect: status.

**Found by** an independent test of the web page, WB9.

**How it showed.** `site-0/VNI` finds nothing, though the VNI alone does. An unknown site is "0 of 0 sites, live". After Back, the selector says "advertised" over the table's routes. A prefix with spaces around it is invalid, and a kind of event with a capital has "no such events".
Also seen: "From" has the protocol and not the peer, a site's filter stays on unseen, a blocked drain lists 20 of 43 blockers with no "and more", a customer that is down has "Sessions 0 / 0", and on a phone the routes' Search button is off the screen.

**Cause.** `search` in `web/app.js` takes a site only before a non-digit, and does not check it. `web/html.js` does not reset a `select`. Filters are sent as they were typed.

**Fix.** What stands before a slash is a site unless it is an address, and the search box shows it. An unknown site is called so. Forms are trimmed, wrap on a narrow screen, and are reset when the URL changes.
"From" has the peer, a drain has `more_blocked`, and sessions that no owner has reported are "unknown".

**Test.** `tests/web/test_page_misleads.py` and `tests/web/test_page_after_faults.py`.

**Cost.** None.
