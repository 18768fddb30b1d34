# A used ticket answered 200 to another change of the same length

Bug Z36. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** A client sent a second change of one customer with the ticket of the first. It got the first answer, and nothing was applied.

**Cause.** A receipt knew its request by method, path, subjects and the length of the body. It did not know the arguments at all.

**Fix.** It also has a digest of the body and the arguments. That is kept inside the stored answer, so an older release that takes the lead still knows a true repeat.

**Test.** `tests/controller/late_request_test.cc`: `ServesNoOtherChangeOfTheSameThingAndLength`.

**Cost.** The leader reads each change's body once more. A repeat must be the same byte for byte. An older release answers it with one more key, `request_digest`.
