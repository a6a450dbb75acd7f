# Add nothing for a paused node's return: it delays requests by 30 ms here, and the failover itself sets p99

Status: current.

## The problem

On four VMs, p99 over a build with one machine paused was 5 to 8 times the calm one, and the machine's return delayed requests for up to 0.48 s again ([280](280-one-failure-detector.md)).
`bench/stress failover` seemed to confirm the second, with a gap of 0.24 to 0.66 s at each return. We guessed that a node gets its leaderships back too early.

## The return

We logged every wait of over 100 ms at a leader, and every change of leader. A transfer back took 17 ms, from its start until the new leader served.
The long waits were all for the rows that the benchmark's probes share, and went on at the same length before and after the transfer. **That gap was the probes' own queue,** which grows when the victim's clients join it again.
The benchmark printed the larger of its two gaps. It now prints both.

We then paused one node of four for a whole build of 12 million rows, three times, on one quiet VM ([raw results](../bench/results/request-cost-and-hot-row.txt), part 5).
In the second of its return, p99 of writes was 23 to 30 ms, against 4 in a calm one. In the second of the transfers it was 5, 6 and 29. No request took over 120 ms. So the guess has no support here.
What this setup lacks is a network, over which the returning node fetches the build's files unpaced. That remains the suspect for the four VMs, and it needs separate machines to test.

## The failover

In those runs p99 was 317 to 406 ms in the second of the pause, and back under 10 ms within about two seconds. Nothing else in the build stood out.
A paused leader is replaced after 300 ms of silence, and its read lease lasts 400 ms. The clients' connections gather at its shards well within that time, so nearly all requests of those 0.35 s are late.
They are more than 1% of any build that is shorter than 35 s, and then they are its p99. With enough connections only the requests for that node's shards are late: a quarter on four machines, and a 26th on 26, where the target was met.

No tuning closes that. Detection within tens of milliseconds would cause needless elections, which must stay at zero. Reads at followers would not help the writes. The target stays missed for short builds on few machines.
