# A public prefix needs a yes from the other sites

Topic: controllers. A site with a backbone gives out a public prefix only on its client's word that it has asked the other sites. Claims remain, as a veto.

**Problem.** The leader took the absence of [a claim](bugs/silent-holder-loses-its-prefix.md) for consent. A claim is absent when the borders cannot be asked, when they have just restarted, when the holder is down or not yet placed,
and when it has given the prefix up on trial. A stranger then [got all 40 of a bank's 40 packets](bugs/public-prefix-check-fails-open.md).

| option | verdict |
| --- | --- |
| Refuse unless a border answers, and is in step with all its peers | It misses a holder that is down while its borders are up, a site that is down behind a reflector, and a trial. |
| Borders announce their site's claims, and a roll call | Complete only with a list of all sites in each. Every public prefix would be in the borders' config, and a confirmation, which is no revision, could not end a claim. |
| Each leader remembers every claim that it has heard | It must poll the whole fleet's claims, misses one that came and went between two polls, and never learns that a prefix is free. |
| Address pools for each site | Sound, also for two requests at once. Customers bring prefixes of their own, so it needs the next row too. Worth adding for portals. |
| **The client asks the other sites' controllers** | They have the stored config, the holds and what a trial gave up, whatever any sandbox does. `perch` did so already. |

None but the last was built. No design that listens only to the sandboxes' routes can say yes: a site whose holder is down and one that has no holder send the same.

The refusal lists the prefixes, so `perch` compares exactly what the leader found new, in a rollback too, whose content it does not know. It also lists the borders that the site peers with, so `perch` can tell that its fleet file lacks a site.

**Cost.** A client of the API must compare and say so, even if its backbone has only one Perch site: a reflector does not tell. Two clients that ask at the same moment are kept apart by [a reservation](bugs/two-applies-give-out-one-prefix.md).
