# Ask two relays in a large cluster

Status: current.
Subject: Time.

## The problem

At 400 nodes a relay carries the rounds of 4% of all requests, so one that stalls sets the cluster's p99. In an earlier prototype on 15 processes, a relay that was stopped for 30 ms in every 100 raised p99 of `Confirm` from 12-18 ms to 33-39. With two relays it was 10-11.

## The decision

Beyond 128 nodes each group has two relays, and a round calls both and takes the first answer ([`clock/relay.go`](../internal/cluster/clock/relay.go)). Each answer comes from a round that began after the call, so there is no new rule of safety.
The two divide their group's share of the members' rounds, so the members get no more than before. A relayed round costs one more call. This code was not measured: `TestOneRelayOfTwoIsEnough` shows only that a stalled relay holds up no round.

| Option | Why not |
|---|---|
| Call the second only when the first is late | The wait for that is the very tail that is to go. |
| Two relays at any size | Up to 128 nodes a node's own share is nearly always enough, and groups are half as large. |
| Judge a slow node by the time that it loses, and take its roles away | An earlier trial, whose code and raw results were not kept, gained nothing. Nor did it gain clearly from giving a hot row's readers its recent versions. |
