# The page's searches miss what is there, and its routes' selector can name the wrong view

Bug WB9. Open. Effect: status.

**Found by** an independent test of the web page, WB9.

**How it showed.** `site-0/VNI` finds nothing, though the VNI alone does. An unknown site is "0 of 0 sites, live". After Back, the selector says "advertised" over the table's routes. A prefix with spaces around it is invalid, and a kind of event with a capital has "no such events".
Also seen, with no test: "From" has the protocol and not the peer, a site's filter stays on unseen, a blocked drain lists 20 of 43 blockers with no "and more", a customer that is down has "Sessions 0 / 0", and on a phone the routes' Search button is off the screen.

**Cause.** `search` in `web/app.js` takes a site only before a non-digit, and does not check it. `web/html.js` does not reset a `select`. Filters are sent as they were typed.

**Until it is fixed.** Search without the site, in lower case and with no spaces, and reload after Back.

**Test.** `tests/web/test_page_misleads.py`. No fix has been tried.
