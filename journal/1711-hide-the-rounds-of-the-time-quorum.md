# Hide the rounds of the time quorum

Status: current.
Subject: Time.

## The problem

The quorum of [journal 1710](1710-a-fixed-quorum-of-registers.md) costs a read one round, and a write two. Done one after the other, a read takes twice as long as at `ee25312`, and a prototype's writes took 13 ms against 11 with 2 ms between nodes.

## What was done

| Change | What it saves |
|---|---|
| An autocommit query without volatile functions reads beside its round, and runs again if a register is above its snapshot | The round trip. While over 5% would run again, the node confirms first. |
| Of three members, the reply to a read carries the leader's register, raised above the version that it shows | The round of two reads in three, and the commit wait's. |
| So does the reply to a prepare | The second round of two writes in three: 0.65 rounds a request became 0.56. |
| On a slow network, the commit wait's round begins with the prepare | Most of that round, for all other writes. On loopback it only made reads run again, so it is off there. |
| Up to four rounds overlap while their time is the network's | The wait for the round in flight, on average half a round trip. On busy cores they do not overlap, so that more statements share each. |
| A transaction that has queued for a row gets its rounds at once, with no relay | Waiting with a hot row's lock. |
| Only those rounds' calls are urgent; others wait to share a write | At the peak, 0.77 writes a request against 0.83 on three nodes, and 0.5% of requests run again against 1.5% on 72. |
| Above 48 nodes, each group of 16 asks through one relay | Two of a round's three calls. At 400 nodes a member has 31 callers, and a relay 15. |

## Measured

`bench/stress latency` on three nodes with 20,000 rows, single runs of 3 or 4 s. The cores were shared with other work, and two runs of one binary differed by up to a third, so these show only large differences.
The proxy's 2 ms came out as about 3.3.

| Median, ms | `ee25312` | `32c6bd69` | Without the vote in a prepare | With it |
|---|--:|--:|--:|--:|
| Read, 4,000/s | 0.33 | 0.58, 0.46 | 0.35 | 0.47, 0.34 |
| Write | 1.37 | 1.68, 1.46 | 1.76 | 1.95, 1.64 |
| Read, 2,000/s, 2 ms | 3.3 | 8.1, 7.5 | 3.6 | 3.7, 4.2 |
| Write | 7.4 | 12.9, 11.8 | 13.1 | 11.3, 13.8 |

So reads are back, and writes cannot be told from those of `32c6bd69`. Under 2% of requests ran again. One read at a time makes at most 1.2 calls on 3 nodes, 4.2 on 9, and 5.2 through a relay (`TestAReadByKeyMakesFewCallsInAClusterOfAnySize`).

On a quiet machine, in two rounds, before the calls stopped being urgent:

| | `ee25312` | `32c6bd69` | The quorum |
|---|--:|--:|--:|
| 3 nodes on 8 cores: peak, 1,000/s | 58, 88 | 56, 56 | 45, 50 |
| Read at half of it, ms | 0.58, 0.67 | 1.27, 1.01 | 0.67, 0.73 |
| Write | 2.1, 2.3 | 3.2, 2.4 | 2.7, 3.0 |
| Read and write with 2 ms | | 7.0; 11.8, 12.5 | 3.3; 11.6 |
| 72 nodes: peak, 1,000/s | 72, 76 | | 42, 45 |

**So the peaks miss their aim: 72 nodes serve 0.59 of what `ee25312` does, against 0.8.** Profiles on busy cores did not find the cause. On three nodes a request took 119 to 124 µs against `32c6bd69`'s 117 to 124, and package clock had about 4%.
On 72 the quorum adds 0.47 calls to a request's 3 messages. Its rounds have 1.5% of the profile, the scheduler 3.6 points more than at `ee25312`, and the receipts that gateways have synced since then 2.2%.
A guess that is untested: with 16 connections to a node, the waits for a relay leave cores idle. `-node-connections 64` would show that, and a build with `clock.no-confirm` and `clock.no-raise` on would show the quorum's share.

## What was not done

- **A write's first round still comes before its work.** A blind write has no work to run beside it, and cannot be undone. Its prepare could be the round, if the leader voted before it chose the timestamp.
  Every refusal, and every update that finds no row, would then have to be confirmed and run again. That is the next step if writes must be quicker on three nodes.
- **Relays are not √N.** A fixed group keeps a relay's load constant, and needs no agreement on the cluster's size.

## Wrong guesses

- A member first took its own register last, as the lowest answer must not be its own. But by then others have raised it, and more reads would run again. It now reads its own first, and raises it afterwards.
- Rounds first overlapped after twice the difference between the typical and the shortest. On a jittery network that is most of a round trip, by estimate.
- The first figures for 72 nodes gave 1,800 µs of CPU a request, on cores that could not have spent it. Scraping the nodes in turn had taken longer than the run.
