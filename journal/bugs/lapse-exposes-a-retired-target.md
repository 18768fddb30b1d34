# A lapse brought a reflector back, and a stranger met a retired target's offices

Bug RG7. Fixed. Effect: isolation.

**Found by** an independent tester.

**How it showed.** The only reflector was taken out on trial, and a florist was given a deleted bank's target. After the lapse, 40 of 40 packets went to the bank's PE.

**Cause.** No way back was held to the retired targets, not even for the customers that it left alone.

**Fix.** A rollback of the site alone is held to them for those customers, and a trial's rehearsal for whoever takes a target meanwhile.

**Cost.** Such a rollback is refused until the stranger has another target.

**Test.** `NorDoesAReflectorThatComesBackExposeIt` in `tests/controller/holds_test.cc`.
