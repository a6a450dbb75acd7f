# Keep load-based leadership transfer, because it gains 15-31% when one machine is slow

Status: current.

## The problem

A node that is much busier than a Raft peer transfers the leadership of a shard to it ([133](133-load-based-leadership-transfer.md)). That takes about 320 lines, and its gain had been seen in one run.
Under the rule of [240](240-remove-mechanisms-that-gain-nothing.md) it had to be measured again.

## Measured

Two clusters of six VMs each did the Tallow run on 12 million rows, three times with transfers and three times without, in turn ([raw results](../bench/results/leadership-transfer-on-off.txt)).
In one cluster all machines had four cores. In the other, one had two.

| One machine with half the cores | On | Off |
|---|---|---|
| Requests a second, flat out | 43,182, 44,977, 46,184 | 37,677, 34,353, 35,974 |
| Highest rate held with a p99 of 100 ms | 28,764, 34,034, 20,545 | 21,428, 19,699, 18,888 |
| p99 of writes before the build, at half of that rate, ms | 26, 34, 23 | 45, 49, 57 |
| Build, s | 21.6, 15.2, 13.9 | 20.5, 16.0, 12.7 |

On equal machines no leadership was ever transferred, so those runs show only the noise: 45,291 to 54,145 requests a second flat out, and builds of 10.5 to 18.7 s.

## The decision

It stays. Rented machines differ in speed by up to a factor of two, and with one such machine in six it raised the rate by 15%, 31% and 28%. It does nothing for the build's time.
We had expected to remove it, because a leader's work is the smaller part of a node's.
