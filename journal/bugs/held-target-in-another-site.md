# A route target that one site held was given to a stranger in another

Bug A44. Fixed. Effect: isolation.

**Found by** a tester.

**How it showed.** `acme` gave up its target with `--confirm-within`. Its own site refused the target to `rival`, but
`perch apply` gave it to `rival` in another site. The trial lapsed, and the two were one VPN.

**Cause.** `GET /v1/identities` listed only what customers have at present.

**Fix.** It also lists the targets that are held, and the customers as they were before an open trial. `perch apply` and
`perch restore` count those as in use, and also a target that another of their files gives up.

**Test.** `tests/cli/test_fleet.py`: `test_what_a_customer_has_just_given_up_goes_to_no_stranger_in_another_site`.

**Cost.** Such an apply must wait, or be given `--share-targets`.
