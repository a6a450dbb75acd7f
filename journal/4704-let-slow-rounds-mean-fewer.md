# In a large cluster, let slow rounds mean fewer calls

Status: current. [4910](4910-a-read-waited-for-its-round.md) lets the ration rise while the members answer quickly.
Subject: Time.

## The problem

On 250 borrowed VMs the five members got 83,000 calls a second, and a statement waited 31 to 46 ms for its round ([4902](4902-where-the-time-goes-on-250-machines.md)). A node used its relays only while its share was over twice a direct round's time.
That rule takes a round's time for the network's. Once it was the members' queue, it switched the relays off. With relays on, the members got as many calls, since the relays spend their group's whole ration.

## The decision

Beyond 128 nodes ([`clock/schedule.go`](../internal/cluster/clock/schedule.go)):

- A node that is beyond its share, or whose round several statements share, asks its relays however slow rounds are. Meanwhile it saves up no share of its own.
- The ration is 4,000 rounds a second, and not 16,000. That is a guess: members were sound at about 2,300 calls a second each, and saturated at 16,000. This gives each 4,000.
- A node begins at most two rounds at the members in the time that one takes.

Smaller clusters are as they were. No rule of safety is involved.

| Rounds a second at the members, from the schedule alone, with every node busy | A round takes 3 ms | 40 ms | 100 ms |
|---|--:|--:|--:|
| 129 nodes | 4,113 | 977 | 513 |
| 250 | 4,120 | 1,840 | 970 |
| 400 | 4,450 | 3,050 | 1,600 |

These are from `go test ./internal/cluster/clock -v -run TestSlowRoundsBring`. [4903](4903-the-relays-on-250-machines.md) has since measured the change on 250 machines.

## What it costs

A relay begins a round every 8 ms at 250 nodes, and every 12.5 at 400, where it was 2 and 3. By arithmetic a statement waits a third of that for the first of its two relays, so 2 to 3 ms longer than before.
On machines whose members could bear the old ration that is a loss, and so it is in a rehearsal with `LEDGERLINE_ROUNDS_AS_FOR=400`, whose members are not loaded.
A ration that rises while rounds stay near their shortest would avoid that. It needs a fleet to tune it. Urgent rounds, and those that ask all members after a late relay, are still outside the ration.

## A wrong guess

The first version moved to the relays only when the node's share was used up. At 100 ms a round, a busy node of 129 never used it up, and the members got twice as many rounds as at 40 ms.
