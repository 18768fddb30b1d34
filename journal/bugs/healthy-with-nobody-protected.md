# A site was called healthy with no host, or with none of its customers protected

Bug F36. Fixed. Effect: status.

**Found by** a review, on the web page.

**How it showed.** A site with one I/O node was healthy with 0 of 25 customers protected. So was a site of controllers alone, which the installation guide
took for a finished site. With one of two I/O nodes drained, the only problem was `shared_rack`, a side effect. A frozen host's tile kept its last
packet rate, and the site's plot added that to the rate of the hosts that had taken over.

**Cause.** Problems were found by looking at each node and customer that there is, so what was missing had none. Customers were judged by
`protected_as_site_allows`, which is meant for the steps of a patch. A node's rates were summed from its last report, however old.

**Options.** A site that was built with one I/O node could stay healthy, with a note in `lacks`, and only a drained second node degrade it. But the loss of that one
node resets every session either way, and `healthy` beside "0 protected" was the complaint. Both are `degraded`.

**Fix.** The problems `no_host` and `no_io_node`, and `no_standby` for a site with customers and one undrained I/O node. Each names the drained nodes, and comes before `shared_rack`,
which is still true. A node that is not up has no traffic in the API, and "traffic unknown" on the page.

Relatives that were mended with it:

- `troubled=true` left out customers without a standby in such a site.
- A handover excused a missing report for 2 s. It now excuses only reports that disagree.
- A customer whose owner is unheard had that owner's last rate. It has its gate's.
- The page showed a controller that does not vote as `up`, and a site's card had no count of protected customers.
- A `recovered` event printed the term, which after a promotion still names the dead owner. It prints who serves.

**Test.** `tests/controller/false_health_test.cc`; in Chromium, `tests/web/test_page.py`: `test_a_site_that_protects_nobody_is_not_healthy`, `test_a_frozen_nodes_last_traffic_is_not_shown`.

**Cost.** A site with two I/O nodes is degraded while either is patched. `perch patch` does not go by the verdict, and `perch status` still exits 0.
