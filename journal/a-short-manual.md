# A short manual, and generated lists

Topic: operating. `docs/` holds only what an operator needs. Runs are in the journal, developers' detail is beside the code, and the lists of entries and bugs are generated.

## The problem

At release 0.1.0 the pages of `docs/` came to 480 kB, with some 500 mentions of commits. Four fifths of the README were bugs under
their ids. A review found no table of present figures, no page on the backbone, and 145 dead links in the package. The journal's
index had changed in 122 of 526 commits, so changes collided there.

## What was chosen

| question | chosen | rejected |
| --- | --- | --- |
| the index and the known issues | Each entry has one paragraph in a fixed form, from which `scripts/index` writes both. | Generating them only in the build: a reader of the repository would have neither. |
| developers' detail | Moved, mostly word for word, to pages beside the code. That left 210 kB in `docs/`. | Deleting it: the audit takes its limits from those timers. |
| file names | Kept, since comments in the code cite them. | Folders for guides and reference: every link would change, for an order that one page can give. |
| the package's links | `packaging/relink_docs.py` turns a link that leaves the manual into text that names the file. | Shipping the journal, which itself links to the code. Links to the web: the project has no address. |
| the tutorial | One shell script, which opens a shell inside its own namespaces. It needs no root, and ships in the package. | Attaching routers to `perch-lab up`, whose nodes are on the machine's own loopback: a router's namespace cannot reach that without root, and changes to the machine's network. |

By release 0.2.0 new features had taken the pages to 295 kB. A second pass left 240 kB, not the 200 that we wanted. Most of the difference was moved, not deleted:
the walks through the code, the full rules of ownership and the lab's keys went beside the code, and each request's rules into the OpenAPI file, where a generated
client shows them. The rest is guides, config keys, guarantees and their fine print. Moving those would take them from a reader who has only the package.

These were argued, and the rejected ones were not built.

## What the tests show

They follow the tutorial with BIRD and FRR, and the pages on installing, attaching a router and the backbone from the unpacked
package, up to a ping between two sites. `ssh`, `sudo`, `apt-get` and `systemctl` are stand-ins there, so the package's
maintainer scripts and the unit's restrictions are not exercised.

The tutorial's first run with FRR waited for routes in vain: `bgpd` on the path was OpenBGPD's. It now names FRR's by its full path.
