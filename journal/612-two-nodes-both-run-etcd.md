# Two nodes both run a member of etcd

Status: current.

## How it showed

An independent check gave the first of two nodes an old copy of its disk, while the second stayed up. The catalog went back with it.
A dropped index was read again and missed rows, and a newer table was gone.

## The cause

Two nodes had one member of etcd, because an even number of voters adds no availability. So the control data had one copy, while every shard had two.

## The fix

Both nodes are voters. The rules for a restarted member ([237](237-a-restarted-etcd-member-begins-a-new-term.md)) already cover two, so one old or empty disk now loses nothing.
A cluster of two from an earlier release adds its second member when its first node is upgraded.
A new node that joins a cluster of one waits until etcd has a second voter, so that it never acts on control data that has one copy. No test shows that wait by itself.

We also considered having the second node store the highest revision that it has seen, and the first ask for it. That takes a sync for each revision, and can only stop the cluster, not repair it.

`TestTrapOneBadDiskOfTwoLosesNoTable` fails without the fix.

## What it costs

With two nodes, each write to etcd waits for both disks, and etcd stops while either node is down. Shards did so already. A second node takes a few seconds longer to join.
