# A site is a cell

Topic: controllers. Each site has its own leader and etcd, and needs no other.

## The problem

The target is 12 sites, 30,000 customers and 1,000 machines. Something has to hold their config and decide who owns
what, and it must replace a gate within a hold timer, an election included.

## Options

These were argued, not built.

| option | why not |
| --- | --- |
| One control plane for the fleet | Its quorum crosses the backbone, so a backbone fault freezes every site at the moment when they need it. It buys nothing: circuits end at one site, so a sandbox can never move to another. |
| Config for the fleet, terms for each site | Two stores, and "acknowledged" would no longer mean that the site has it. |
| Several leaders in a site, each with a share of the customers | Placement and drains need the whole site's memory and load in one place. Worth it only if one leader is too slow. |
| **One leader and one etcd for each site** | Nothing grows with the fleet. The price is that sites cannot check each other. |

## Is one leader enough?

Measured with `perch-lab` on one shared 32-core machine at a load average near 50, one run: 2,500 customers with 30
sessions each on 44 hosts and 6 I/O nodes, 50 config changes a second, and a drain of two hosts.

| process | cores, over 15 s |
| --- | --- |
| the leader, with its HTTP threads and the lab's polling | 0.21 |
| each other controller | 0.02 |
| each etcd member | 0.06 to 0.12 |

All 1,000 changes were acknowledged, and the leader did not change while the 2,500 customers were applied. So one is
enough.

## What sites cannot check

A MAC, an RD and a route target must not collide across sites, and no site can ask another. So each is built from the
site's number and the customer's id, which is never reused. The operator must give sites different numbers and pools;
no controller checks that, but [`perch` does](one-fleet.md).

The obvious default target, `ASN:id`, was rejected on paper: `64500:7` is just what an operator writes by hand for some
other customer, and the two VPNs would merge without any error. Ours have the top bit set. A target made from the
sandbox's address was rejected too, since addresses are used again after a deletion and an extranet might still import
it.

## Giving a VNI to someone else

Deleting a customer and giving its VNI to another is two valid changes. But a gate that has not heard of the first still
hands that VNI's frames to the old customer, which breaks promise 2. So what a customer gives up stays reserved, in
etcd, until each of its gates has confirmed it or is gone. An apply that wants it waits up to 2 s, which hides the
usual case, and then gets a 409 that names the gate. The cost is that one document cannot swap two customers' VNIs.
