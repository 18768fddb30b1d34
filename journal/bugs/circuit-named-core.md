# A circuit named core shared its series with the backbone

Bug G433. Fixed. Effect: status.

**Found by** an independent test of features in combination.

**How it showed.** The scrape had two series with `circuit="core"`. The backbone's came first, so a bill would be made from it.

**Fix.** The customer's circuit is `customer:core` in the scrape. No name can have a colon. Refusing the name would break stored configs, and a new label would start every series anew.

**Test.** `tests/interop/test_circuit_named_core.py`.
