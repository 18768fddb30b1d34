# An almost empty border that has every route is said to have dropped some, with advice to raise its memory

Bug BD20. Fixed. Effect: status.

**Found by** an independent test of the borders, BD20.

**How it showed.** With two routes in all, the status said for 30 s that border B had dropped routes.

**Cause.** A target that is imported again counts as lacking, even if the peer has RT constraint and sends its routes anew.

**Fix.** A border no longer discards such a peer's routes when their last importer goes, as the peer withdraws them. Those that are on their way are kept
like any that nobody imports. Only to stop counting them as lacking would lose routes: a peer that reads both changes of the target together sends nothing.

**Test.** `OneClient.ATargetThatIsImportedAgainLacksNothingOfAPeerWithRtConstraint` and `tests/interop/test_border_is_said_to_lack_routes.py`.

**Cost.** A peer that offers RT constraint and does not keep to it can fill a quarter of a border, as one without it can.
