# One page for all sites

Topic: operating. The browser asks each site itself; no controller relays.

The page must show twelve sites that share nothing: each has its own authority and its own tokens. It must not wait for
one that is unreachable.

Two designs were weighed, by argument; only the second was built.

1. **The serving controller relays to the other sites.** The browser trusts one certificate. But every controller would
   need the fleet's addresses and authorities, so something would grow with the fleet. All tokens would pass through one
   site. And a browser opens six connections to one origin, which requests for a dead site would fill.
2. **The browser asks each site**, from the same fleet file as the CLI. Controllers know nothing of each other, and each
   site has its own connections. The price is that the browser must trust every site's certificate, and that to a script
   an untrusted certificate looks like silence.

The second needs the API to allow other origins. That is safe where a token is demanded, since a browser never adds one
by itself. It is not safe for an `insecure` site, which any page on the web could then read, so those do not allow it.

**No view waits.** A view names the requests that it needs, and is drawn from whatever they last gave. That also made
staleness one rule in one place.

**Paging the fleet** needs no cursor for each site. Each is asked for its first 50 names after the last one shown, and
the first 50 of the merged answers are the page.

**Routes are not searched across customers.** That would be 30,000 queries to packet threads, and most would match,
since customers reuse private addresses. A first test showed as much: searching for one lab customer's circuit address
found them all.

## Measured

By the forerunner of `scripts/bench --only fleet` ([later figures](one-fleet.md)): 12 sites of 2,500 customers on one
32-core machine at a load of about 90, in headless Chromium. The sandboxes were real and shadowed, but all except 24 had
no routers or traffic. A site had one controller and three hosts. Times run from opening the URL, with connections still
warm, until the answer is drawn, in steps of 0.1 s; five runs each.

| view | median | longest |
| --- | --- | --- |
| the fleet | 0.20 s | 0.31 s |
| a page of all customers | 0.21 s | 0.24 s |
| search by name | 0.21 s | 0.24 s |
| search by address | 0.15 s | 0.27 s |
| a site, a host, a customer's routes | 0.22 s | 0.25 s |

A first measurement gave 0.05 s for the fleet. It only changed the URL of an open page, whose bar of sites had the
answers already.

The screenshots showed one fault that no test had: "4 customers left" beside "Nothing is moving". The two came from
requests up to a second apart. Both are now polled at the same, faster pace.
