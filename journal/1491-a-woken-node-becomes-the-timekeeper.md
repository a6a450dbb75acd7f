# A woken node can become the timekeeper, and confirm its own time

Status: superseded by [journal 1530](1530-the-timekeeper-asks-whoever-may-be-ahead.md), which fixes the bug.

## How it showed

An independent check of [journal 1490](1490-more-witnesses-and-the-timekeeper.md) found a case that its list of open ones lacks. A node's clock is set back by half a second, the node is cut off from the others but not from etcd, and the timekeeper stops.
The node wins the role, and then confirms its own time, which is below one that has passed on another node (`TestAWokenNodeThatBecomesTheTimekeeperDoesNotConfirmItsTime`).
The test shows this in the clock alone. No stale read was produced with real processes.

## The cause

A new timekeeper continues from its own sample if that is valid. It refuses only one that lies over a second before the time at which the timestamp limit was last raised.
So it accepts a lag of one to two seconds, and more if the limit has not been raised for a while. The last release does the same.

## Why it is not fixed

A new timekeeper could have a majority confirm its sample, and otherwise make a cold start. That was not built.
A cold start waits 6 s for the other nodes' samples to expire. Each failover among a minority of the nodes would then take about 8 s, of the 10 s for which a statement waits.
