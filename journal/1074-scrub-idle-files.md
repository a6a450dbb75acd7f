# Scrub the store's files in the background

Status: current.

## The problem

Nothing read idle data, so all three copies of a block could go bad over the years, and the first read would find none left.

## Is a good copy ever deleted because of that?

We read each path that deletes a copy, and found none.

| What is deleted | What confirms another copy |
|---|---|
| A store that was set aside | The node has caught up, which takes a snapshot of each shard. The sender has read every block of it. |
| A replica that has moved | Its successor began with such a snapshot. |
| A split's parent | The children were written from what was read of it. |
| A compaction's inputs | It has read them. |

A damaged node does set its store aside without a scrub of its peers. If both have unnoticed damage in another shard, its copy stays in `damaged/`, and it takes an operator to use it.

## The fix

Each node checks every block of its store's files, past the block cache, at 4 MB a second. It begins an hour after its start, and again a day after each pass. Damage is then handled as if a read had found it.
`TestDamageToIdleDataIsFoundAndRepaired` damages an index that nothing reads.

## The cost

Those reads, of which we have not measured the effect. A pass over 1 TB takes three days. The Raft log and etcd's checkpoints are not scrubbed, since both are soon replaced.
