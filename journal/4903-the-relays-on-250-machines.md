# Do the relays relieve the members on 250 machines?

Status: current.
Subject: Benchmarks and runs on separate machines.

## The question

[4902](4902-where-the-time-goes-on-250-machines.md) found the time quorum's members overloaded, and the relays unused. `054c7f43` changes how rounds are scheduled, on an estimate.
Does that bring the members' calls, the wait for a round and the build's time down? Neither one machine nor the slice loads the members so.
It needs the same 250 machines and 262,500 requests a second, for one run of the floor, a control and two builds.
