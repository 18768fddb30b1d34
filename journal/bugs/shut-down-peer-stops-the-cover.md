# A peer that was shut down let a lost reflector outvote every withdrawal for 115 s

Bug RA2. Fixed. Effect: routing.

**Found by** an independent tester.

**How it showed.** Each border had a reflector of its own, and B also a peer with `shutdown: true`. A's reflector was lost. A route that B's then withdrew stayed at the customer's router for 105 s more.

**Cause.** B covered for A's lost peer only once all its own peers of that role were in step, which one that is shut down never is.

**Fix.** It passes over those, as it did when it covers for a client.

**Cost.** While the only peer that could stand in for some of the lost one's routes is shut down, those go as early as if it were not in the config.

**Test.** `OneReflectorEach.NorDoTheyBesideAPeerThatIsShutDown` in `tests/border/losses_test.cc`.
