# The lab could start no large fleet with borders

Bug NT6. Fixed. Effect: tests.

**Found by** `fleet-on-one-machine`, whose second site refused its config: `identity.label: 4112 belongs to customer border:a`.

**Cause.** The lab numbered its customers' labels from 1,000, through all sites. A site gives its borders labels from 4,095 times its number on.

**Fix.** The lab's begin at 200,000.

**Test.** That scenario, which now starts.
