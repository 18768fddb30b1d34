# The tenant is part of a customer's identity

Topic: controllers. Another tenant makes a new customer, by whatever kind of edit. Only `perch rename-tenant` changes it in place, and the history remembers that it did.

A renaming has since become [a translation](tenants-first-names.md), and what follows holds for a merger.

**Problem.** A sandbox keeps its label, its known PEs and its table through a change, and tokens follow its id. The catalog guessed from an edit's shape whether the party had changed.
That guess was [rebuilt three times](bugs/customer-passes-to-another-tenant.md), and still let through a sale in two applies (727 packets, 65,000 routes) and the undoing of a sale (up to 151,472 routes).

| option | verdict |
| --- | --- |
| A fourth guess | Each had closed one order of steps and opened another. |
| Refuse any change of tenant | A rollback and a lapsed trial must go through, and so need the next row anyway. |
| **Delete and create, in one revision** | `restore --replace` did so already, with the heir held back until the gates have let go. |
| A flag on `apply` for a renaming | A file that is applied again would need it no longer, and a script would always pass it. |
| **A step of its own, for a whole tenant** | It can also change the partners' lists, and the holds of deleted customers. |

**A rollback or restore over a renaming** must not reset the customer, and cannot take an equal `identity` as proof: 0.2.1 sold customers in place, and a backup can be edited. So each revision records its renamings, and
a return is in place only along a chain of those. Otherwise the customer is new, and gets another label if its own is still the other tenant's.

**An apply that changes only the tenant** is most likely meant as a renaming. It is refused if it keeps a route target, a public prefix or the label, and the refusal names the command. Holding it back instead would have been an outage of 120 s that nobody asked for.

**Tokens.** A sale that names no tenant looks like an office that moves house. The one sign is that no circuit stays, so that revokes the tokens. Binding a token to the circuits of its day would also catch an exchange in two steps, but would end
every token of a customer that moves one office a year.

**What went.** `passes_to_a_stranger`, `check_tenant`, the writing of earlier tenants' tenures, and three exceptions for namesakes: in the holds of targets, of labels and of public prefixes. The last but one had let a backup bring back a label that
had just served another tenant under the same name.

**Cost.** A customer with no target, label or prefix in its file is reset by an apply that only renames its tenant. A restore from before a renaming that has left the history of 100 revisions makes the customers anew, and they wait 120 s for their targets.
