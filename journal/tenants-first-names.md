# A tenant keeps its first name, and a renaming is a translation

Topic: controllers. Routes, holds, the history and stored config know a tenant by its first name for good. The catalog has a table of present names, by which documents are translated on their way in and out.

## The problem

The name was the identity, so a renaming had to reach every copy of it at once. It [withdrew a VPN's routes](bugs/renaming-withdraws-live-routes.md), [let a rejected tenant in](bugs/renaming-lets-a-rejected-tenant-in.md),
and missed [trials](bugs/lapsed-trial-forgets-a-renaming.md) and [holds](bugs/undone-merger-leaves-the-holds.md). Three earlier fixes had each added one more place to chase.

## Options

All were argued, and only the last was built.

| option | verdict |
| --- | --- |
| Three revisions: admit both names, change, drop the old | It needs every sandbox of every site to have heard, and leaves trials and holds to be chased. |
| A random id in routes | A new encoding for hosts of two releases, and sites would have to agree on every tenant, not only on the renamed. |
| Store present names, and translate for the nodes | The history, the trials and the holds would each need the names of their time. |
| **Store first names, and translate for people** | Nodes do not change, and no record is rewritten. `rename_holds()`, `with_names_of_holds()` and the renaming of retired targets went. |

The customers that show the name are still stored again, unchanged. Otherwise `based_on` would miss the renaming, and `perch rollback --customer` right after one would undo the change before it, which may be the customer's creation.

## Hard cases

- **A stranger takes the old name.** It is refused. A hidden id for the stranger would have to be agreed between sites, and a file that is out of date would reject the wrong party. So in a list the old name goes on meaning the renamed tenant.
- **Patterns** are matched by hosts, and so by first names. One that is written for a present name is stored with that tenant's first name beside it. A renaming into a stored pattern is refused: else printing the config and applying it would change what is matched.
- **Joined sites** need not rename together. But a site that has never had the tenant would take the new name for a first one. `perch apply` therefore asks the other sites when a file has a new tenant, or a new list with a tenant that has no customer there, and passes `first_names`. A client of the API that does not gets a parted VPN, which `perch check` finds.
- **A stranger has the old name in another site.** Its routes look like the renamed tenant's, and only `perch` can keep it off that one's targets. So a renaming no longer parts two parties that share a name by mistake.
- **A merger** was meant to be a sale. But a buyer waits 120 s for the seller's targets, and its rollback as long again, where the command promises no reset. So the customers pass in place, and all else is as in a sale: no hold moves, and no term is rewritten. The record that this needs also lets a renaming of 0.3.0 be undone in place.
- **Going back to 0.3.0.** That release could skip the table. But it would drop it with its first change, and files with the new names would then sell the customers, and reject nobody. So the table takes format 7. Rename back first, which disturbs nothing.

## Cost

A renaming needs every node to be upgraded, and every site in the fleet file to answer. A first name is never free for another. A site can have 5,000 renamed tenants, as the table is written with each revision. An apply in such a site copies its document once.
