# Rates both ways, and a class for voice

Topic: packets. Circuits are policed and not shaped, with a burst of 500 ms so that TCP fills the rate. Voice within its share always passes and is charged to the rate, and kernels charge fast buckets by samples.

**The problem.** A circuit of 10 Mbit/s downloaded at whatever was offered. EF pings beside bulk traffic lost 28 to 43%. And one TCP flow got half of the rate upward.

## Policing or shaping

A shaper with two queues is kindest to TCP, but XDP cannot hold a packet, and queues would have to move with a gate. So we police.
Voice within its share passes without asking the circuit's bucket, and is charged to it all the same, so the two add up to the rate. Giving each class a rate of its own
would waste the share while nobody talks.

Voice beyond the share loses its DSCP. Dropping it would punish a customer on an idle circuit, and with its mark it would use up the share at the far PE. It also
spares the sandbox from telling the gate each packet's class: outer headers follow from the frame.

## The burst

What one Linux flow delivered in 5 s, after its first second, as a share of the rate. Headers leave 0.956. The gate ran in tc, on a shared machine.

| burst | runs | least | most |
| --- | --- | --- | --- |
| 100 ms | CUBIC and BBR, upward, at 10 Mbit/s | 0.46 | 0.51 |
| 250 ms | 48: CUBIC, BBR and Reno, both ways, at 2 to 100 Mbit/s, with and without offloads | 0.87 | 0.98 |
| 500 ms | the same 48 | 0.92 | 0.99 |

Our reading is that a flow on a short path loses a whole window and waits 200 ms, while a full bucket gains nothing. So we guessed that 250 ms would do. BBR with offloads
then got 0.87 in three of its eight runs. At 1 Gbit/s even 100 ms gave 0.956. With 250 ms, round trips of 20 and 100 ms gave 0.93 to 0.95 (CUBIC, 10 Mbit/s, Linux 6.1
in an emulator, over its VLAN devices). The price is that a slow line beyond the switch sees a longer burst.

## Many cores

A bucket is one word, which every CPU would write for every packet.

| option | verdict, by argument |
| --- | --- |
| an equal part of the rate for each CPU | One flow is on one CPU, and would get that part. |
| each CPU takes credit in advance | Exact, but it is state for each circuit and CPU, and 75,000 circuits on 32 CPUs already have 77 MB of counters. |
| charge 16 µs at once, with the chance that keeps the mean | Chosen. It has no state, and is exact where packets cost more than that: 1,500 bytes up to 730 Mbit/s. |

The first version skipped the bucket when a packet cost nothing, as was right for "no limit", and let 1.9 times the rate through. `tests/fib/policer_test.cc` found that.

## What it costs

`scripts/bench --only gate` sets circuits with two tags, both rates and a class beside plain ones. These are ratios of packets for each second of softirq in XDP,
three runs each, on a machine with a load of about 100.

| traffic | as it is | with both policers fetched early |
| --- | --- | --- |
| 512 skewed customers | 0.88, 0.91, 0.93 | 0.90, 0.92, 1.19 |
| one full table, uniform | 0.95, 0.97, 0.97 | 0.93, 0.94, 0.97 |
| one customer on two cores | 1.00, 1.08, 1.12 | 0.94, 0.96, 1.10 |

The early fetch gained nothing that shows through the noise, and was taken out. Eight cores are yet to be measured. Run in turns, one pair's ratio ranged from 0.87 to 1.66, so the two now run at once on the same cores.
