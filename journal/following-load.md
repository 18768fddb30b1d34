# Following the load

Topic: controllers. A node that stays too busy loses its busier customers, all but the busiest.

## The problem

A customer is placed before its traffic is known. On 22 one-core VMs, with four I/O nodes at 125,000 packets/s each on
average, three had 10% of their time left or less, and the run lost 231,115 packets. With `fleet.yaml`'s skew the
busiest customer alone sends 102,000 a second, and its gate had a full share of the others besides. Until now only a
drain looked at load.

## The options

Only the last was built. The others were rejected on paper.

| | why not |
| --- | --- |
| Declare a customer's rate in its config | It is not measured, and the lab would be telling placement the answer. |
| Rate each node's capacity, and act above half of it | Two busy customers would share a node for as long as they fit, and the rating is one more thing to get wrong. |
| Go by the node's own CPU | On those VMs `perchd` took 15% of a core that was full. The rest was the machine's own network. |
| Move the busiest customer | It takes the problem along, and it may be a flood. |
| **Move the other customers of its node, the largest first** | Chosen. |

A node is too busy above 115% of the mean and above 50,000 packets/s. Gates are relieved after 3 s, as they need no
copy, and hosts after 15. The planner picks the target as for any move, and declines if the higher of the two loads
would not fall.

A gate that also says that its queue stands is relieved at once, and sends its figures four times a second meanwhile. In `full-site` one was
full from the moment when the load began. It lost 1.2 million packets from the third second on, until its 3 s were over.

At first a gate was also relieved at once if it was four fifths full by its own measurement. That did harm. Gates send their figures at different moments, so after a sudden rise the first to do so looked the busiest.
In one run its seven busiest customers went to the two gates that were truly full, and had to leave those again. The rule also moved customers in a cold start, for the packets of their BGP.

## What it did

At 2 million packets/s on 27 I/O nodes it made 224 moves while the load rose, and 11 in the next 30 s. The gates then
sent 136 to 242 Mbit/s each. In `tests/controller`, with 400 customers and the same skew, the busiest gate goes from
over 130% of the mean to under 120%, and nothing moves afterwards.

## What it needed

- **A gate's move had to keep order.** Frames that the old gate relayed were overtaken by those sent straight to the new
  one ([flooded-unicast](flooded-unicast.md)).
- **A planned move must not become a takeover.** A next gate that could not hear the old one for 400 ms turned to the
  hosts, and they left a gate that was working. The customer must then wait for the old gate's frames to expire ([rule
  4](../docs/ownership.md#the-rules)). A host now refuses to leave a gate that it still hears. This was found by reading,
  not in a run.
- **A customer's load vanished for a second after each move**, as its new owner had measured nothing yet, so a drain
  could pile more onto its target. The higher of the owner's and the gate's figure now counts.
- **Refills had to take load into account**, or they would bring back what had just been moved away.
- **Drains come first.** A move for load would compete with a drain for its targets' time, so hosts are not balanced
  while one is copying.

## What is left

Equal packets are not equal load. The VMs differed by a factor of 1.9 in speed, and one gate was 92% busy at 207 Mbit/s
while another was 42% at 242. It is also not quite still: at 480,000 packets/s on eight gates and hosts it made 130
moves in 70 s, and not all in the first 25.
