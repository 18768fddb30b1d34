# Echoes through the gateway

Topic: failures. A gate tests its path to the core with packets that the gateway merely forwards back. They take nothing from the router's budget for ARP, so a fault is found as fast among 27 I/O nodes as among two.

## The problem

[The probes' budget](probes-on-a-budget.md) divides 20 ARP requests a second among all nodes that ask one router. Customers' switches have about as many routers as gates, but the core has one or two for all.
With 27 nodes each asked once in 1.35 s, and a border's BFD at 3 x 100 ms allows 200 ms. A router behind several switches divided the budget again: in `site-small-machines.yaml` a node would have asked each of the lab's core switches about twice a minute.

## Options

| | |
| --- | --- |
| Only the borders' gates probe fast. | That saves the borders' BFD. The other 25 gates' customers would still lose 1.5 s of traffic. |
| Traffic as evidence: probe when the frames from a switch stop. | It says nothing of the way out, and what the kernel forwards never reaches the process. It is used only for the opposite purpose, [to excuse a node that is behind](bugs/busy-node-loses-its-switches.md). |
| BFD with the gateway, or a management VNI (RFC 8971) | Each needs an address for every I/O node, and config on equipment that now needs none. |
| An echo to an address of the node's own | The leader would hand out addresses, and nodes would answer ARP for them. |
| **An echo from and to the address of a sandbox whose gate the node is** | Gateways must already route back onto the core circuit. A node that is nobody's gate has no address, and no hurry either. |

## What was decided

An echo is a probe like any other, so the states, the grades and the comparison with a standby are unchanged. Only its price differs.

An echo has more ways to go missing than ARP: a filter at the gateway, a sandbox that no longer answers the gateway's ARP, a switch that has not followed a move. So a gateway is probed by echoes only once a trial has come back.
After two misses the node changes the address, and asks by ARP too, out of the budget that the echoes have left unused. If only ARP is answered, the path is probed as before.
An echo carries a secret of the node's, since anybody in the backbone can send to a sandbox's address.

A proven fault now cancels the debts of the probes that proved it. By calculation they took over a minute to repay among 27 nodes, and a second fault in that time could not have been compared.

## Results

In the simulator, with 27 I/O nodes, a gate leaves a core path that is cut one way or both in under 200 ms, six times in a row (`tests/sim/core_path_test.cc`).
A Linux gateway with strict uRPF returns the echoes, to gates that forward in user space, tc and XDP (`tests/interop/test_core_probes.py`). No hardware router has been tried.
In `scripts/bench`, the core's router got one ARP probe from 27 nodes in 8 s. The simulator had counted 24 a second before.

## What it costs

Each gate sends each gateway 10 small packets a second, or 20 for a border with fast BFD, within its budget of 200 for all its switches. A gateway that sends ICMP redirects handles them in its CPU, as it does the packets between two sandboxes.
Where a gateway drops UDP 3785, a fault of the core's path takes 1.5 s to find, as before, and nothing says so.
