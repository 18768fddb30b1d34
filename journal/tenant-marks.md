# A route says whose it is

Topic: routes. Each sandbox names its tenant on its routes, and imports only those of its own tenant and its partners.

**Problem.** Only route targets kept customers apart, so isolation depended on remembering who had last used each one.
No site knows another's targets ([M5](bugs/numbers-collide-between-sites.md)), and a restored site may not know its own
([A13](bugs/restored-label-that-was-passed-on.md)). In both cases a BIRD router got a stranger's routes. The guard for
restores had grown bug by bug, and could deadlock ([A63](bugs/exchanged-targets-wait.md)). M5 and A13 had been given
up, with proofs that a mistake looks exactly like intended sharing. Both proofs assume that a route carries nothing but
its targets.

## What the route carries

| option | bytes in an UPDATE | verdict |
| --- | --- | --- |
| The two spare bytes of the sandbox's mark | 0 | Among 30,000 customers, 16 bits collide 7,000 times. Format 4 compares that mark whole, and would stop probing. |
| A 48-bit hash of the tenant | 8 | A partner named `bank-*` cannot be checked, so its target would be open to all. An operator would be told a number. |
| A large community, or an attribute | 12 or more | Transitive: format 4 and other vendors' PEs pass it to customers, and customers can send it. |
| **The name, in non-transitive extended communities** | 8 for each 5 characters | Wildcards are exact, and the status can say what to write. The backbone's operators can read the name. |

The backbone filter removes experimental communities from what neighbours and policies add, and no config can pass
them. Non-transitive ones are not sent to neighbours. Format 4 does both too, so the mark is neither forged nor shown
in a site that has not been upgraded.

The first design let the importer alone decide. Then a stranger whose `with` was `"*"` got the routes of a customer to
whom a restore had returned the target, which the old holds had prevented. The second added a community for each target that the
sender shares with *somebody*. But a hub could then not dismiss one of its partners in another site. So a route has a 40-bit
digest of each target and partner, and the importer tries its own name and each prefix of it. A config can have 64 names
for each of 128 targets, so after eight partners a route says `"*"`, and the importer's list decides alone.

The check does not depend on the next hop, as the sandbox's mark does: a router that puts itself there must not open a VPN.

## The upgrade

Before format 5, `acme-ams` and `acme-fra` could share a target with no trace in either site. Neither site knows of the
other, they are upgraded on different days, and their old files are applied again afterwards.

| option | why not |
| --- | --- |
| A command that reads all sites and writes `shared_targets` | Whoever forgets it splits VPNs. The next apply of an old file erases it. An old backup lacks it. |
| Learn partners from the routes that arrive | Old routes name nobody. An office that is down that day is never learned, and the time to stop learning is a guess. |
| Leave old customers unmarked and unchecked | M5 would stay open for every customer that exists. |
| One bit, "older than the upgrade" | An old customer that is later given another old customer's target would join it. |
| **Each target that a customer had becomes an extranet** | |

An extranet is a partnership whose name is the target: all who list it in `vpn.extranet_targets` exchange routes by it.
Each site can record its own half with no word from any other, and the halves match. A customer created later, or a target
taken later, is not in it. The record is made wherever format 4 is read: etcd's customers, its history and its backups.
So it exists before any sandbox of format 5 is configured. An apply that leaves the key out keeps the stored list, as it
keeps the identity. Targets that the customer no longer uses are dropped from the list, and not refused, because a
program that reads, edits and stores a customer does not know the key.

`perch apply --share-targets` writes the same record, in each site that has the target.

This was tried once with the programs of a1e777d, in two sites behind BIRD. One site was upgraded on its disks, and later the
other from its old backup. After each step, and after the old files were applied again, a new route crossed in both
directions. A customer that was created afterwards with the same target exchanged none.

## Refused routes

Keeping them as filtered would have given `perch explain` the answer for nothing. But a customer's own token can list
filtered routes, and a stranger's full table would take the customer over `limits.routes`. So they are discarded, as
routes of other targets are, and a change of partners asks the reflectors for a refresh. Each session remembers up to 16
of them, and the status, which customers cannot read, shows one. If all 16 are withdrawn while others stay, the status
is silent until the next announcement or refresh.

## What was deleted, and what stays

Gone: the I/O nodes' log of targets, the holds that came of it, the blind hold of all targets, the hosts' refusal of
config that adds a target, and the search for customers that wait for each other.

A target that is given up by a known change is still held for 120 s, since no site can tell which targets other vendors'
PEs use. After lost writes such a hold bought nothing: those PEs keep the target for good. Holds of VNIs stay, and so do
those of labels, for which see [A13](bugs/restored-label-that-was-passed-on.md).

## Cost

Packets cost nothing more. Marking a route, taking the mark off and judging it takes 260 ns for a 14-character name of one's
own tenant, and 540 ns for a partner's (three runs each of a loop over those calls alone, on a busy machine). That is for
each set of attributes, not each prefix. The mark is stored with the next hop, so routes take no more memory.

## What is left

- Routes with no mark are imported as before: those of other vendors, of sites at format 4, and those whose mark ended at
  the edge of an AS.
- If a mistake was there before the upgrade, it becomes an extranet. `perch check` still reports it.
- A customer whose routes say `"*"`, by its config or for want of room, can be imported by a stranger who has the target
  and names it.

The new fields make a stored customer 2% larger: undoing a change to 2,500 takes 208.9 kB, where it took 204.4. A full site then kept one
revision fewer, which `test_a_revision_that_can_be_undone_can_be_returned_to` noticed. zstd's level 3 gave 207 kB for a third more time, so the
history's budget rose from 8 MiB to 9 instead.
