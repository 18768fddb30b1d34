# Quarantine

Topic: failures. A crashed host names the customer at fault, which then gets processes of its own.

## The problem

Failover carries a customer to its shadow, and the peer then retransmits whatever killed the owner. With a planted
hang and no quarantine, one customer's config stopped all five hosts of a test site within ten seconds, and every
session in the site was lost.

## Who did it?

The options were argued; only the last was built.

| option | why not |
| --- | --- |
| Blame whoever was on both dead hosts | That is about ten innocent customers of 75, and all of them when a rack loses power. |
| Send last words from the signal handler | They must be authenticated, and a crashed process cannot be trusted with TLS or even malloc. |
| Write a file, and report it at the next start | Nothing may restart the process, and by then the site is gone. |
| **Note the current customer; on a fatal signal, `exec` ourselves with that in the environment** | Two stores for each frame. `exec` is safe in a handler, and the new process reports through the ordinary Hello. |

The forwarding shortcut came later, and looks up 32 packets of any customers in interleaved steps. For a while a crash
in it blamed nobody, so a packet of death could not be quarantined. Naming the customer at each step would take about
ten more stores for each packet, down in the route table's own loops; that was not built. As the shortcut only reads,
the signal handler instead runs the group again, a packet at a time, and the packet that fails a second time is the
culprit. That costs a few stores for each group.

## Where does it go?

Into a *solo*, which is an ordinary host process that accepts only that customer. So terms, moves and drains needed no
new cases.

The first plan isolated a customer only after its second crash. That allows a third: the gate promotes the shadow
long before any controller knows whose fault it was, and the shadow is in a shared process. So the shadow goes into a
solo after the *first* crash. For the same reason a new shadow waits up to 200 ms after a promotion for the old
owner's host to come back and say what happened. Every other crash pays for that with that much longer unprotected.

That was still not enough. The first test lost three and four hosts, not two: owner and shadow died 20 ms apart, and
the leader had started a replacement on a third host 2 ms later, before the second had said why. A replacement from
config now waits in the same way. A hang also cost four hosts, as the watchdog took 2 to 4 s and the leader replaces
silent hosts after 1.5 s. It now takes 0.5 to 0.75 s.

## What is left

A crash outside any sandbox call, such as heap corruption noticed later, blames nobody, or the wrong customer. An
innocent customer that is blamed gets a process of its own and an alarm. Last words were [added later](bugs/blame-comes-late.md)
after all, as a first try that may fail, and blame now [costs 3 s of packets](bugs/crashes-reset-innocents.md).
