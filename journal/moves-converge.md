# Moves converge

Topic: ownership. A move's target is in step only while its remaining replay fits into a handover, and the owner may do only three parts of work for each four that the target replays.

## The problem

A plain drain of `full-site` took 127 s, with seven failed handovers ([KN121](bugs/full-site-fails-a-drain.md)), and a customer that floods held up a drain until the flood ended ([G621](bugs/endless-work-holds-up-a-drain.md)).
A target counted as in step once it had the head that the owner had when it joined. After a long copy it reached that while it was still seconds behind. No handover of 400 ms closes such a lag, so the term was
superseded, and after two of those the finished copy was given up. The owner waited for its followers for 2 s in all, which a busy one had long used up.

## The options

| option | |
| --- | --- |
| Only wait with the handover until the lag is small | It ends the failed handovers, but a target that is slower than its owner never arrives. |
| Stop the owner's routing until the target has caught up | The quickest drain. But every route is then as late as the target was, and a border's are the whole site's. Argued. |
| Halve the owner's share in each period in which the lag has not fallen, as virtual machines do | It needs a period and a least rate, and overshoots. Argued. |
| **Let the target's replay clock the owner** | Chosen. It needs no period, and costs nothing if the target is a third faster than its owner. |

The allowed lag starts at what the target lacks when it joins, and falls by a quarter of all that it replays. So it arrives after four times that work at most, whatever its speed.
While the lag is above that, the owner rests fifteen times as long as its last slice took. That keeps keepalives flowing, and merges small changes.

A target that stays late for 2 s even so crawls, and is not waited for any more. The leader gives a copy up when it has not gained for 60 s. The alternative, a border on a sixteenth of a core for that minute, would close
its clients' windows and reset sessions.

Three smaller changes go with it. None was measured alone.

- A new owner keeps its journal until each target has asked it. It used to trim it at once, and the next shadow copied again.
- A border's owner moves only when its next shadow is in step too. A border's copy is of the moment when it began, so the next owner's journal may not reach back to it.
- A border's copy gets a border's share of its target. The host used to learn that it was a border only from the finished copy.

## Wrong guesses

- **Lag in batches.** A border writes a batch for nearly every round, and most cost nothing to replay. In the simulator a target stood 1,500 batches behind with 9 ms of work left, and a limit of 96 batches kept it from ever being close.
  Lag is now the estimated cost, with a little for each batch.
- **The shadow's limit of 40 ms for targets too.** With a target on 30% of a core the gate then called handovers off for 950 ms, against 450 before the change. With 5 ms the drain was shorter than before, 2.7 s against 3.2.
- **A test with a cost for each reading of the clock.** That makes a batch cost the same whatever it holds, which no brake on routing can help. The test uses the simulator's CPU model.

## What it costs

A customer whose target is the slower has its routes late while it moves. A flood that outruns its target takes up to four times as long to move as if routing stopped.
Hosts were still placed by packets and sessions; [room for a border](room-for-a-border.md) changed that.
