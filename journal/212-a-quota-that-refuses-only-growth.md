# Bound what is written to etcd, and let its quota refuse only growth

Status: current, but a member no longer clears an alarm that an earlier build raised, since no directory of such a build opens.

## The problem

An independent check took a cluster down with legal SQL in two ways.

- An index expression failed on a 1.5 MB value. The error quoted the value, the job's record held the error, and the record
  no longer fitted in a request. The job could not fail, could not be cancelled, and kept its table from being dropped.
- Every catalog version rewrites its table's definition, and history was compacted only by time. Creating and dropping indexes on
  tables with large defaults filled etcd's 2 GB quota. etcd then refuses every write, lease renewals included, and remembers that across restarts.

## The limits

`etcdclient.Client.Invoke` is the one function that every write passes. It refuses a value, a request or a count of operations that a stock etcd
would refuse, with `54000`. That alone would only have made the stuck job's error clearer. So the limits that users meet are lower, and are checked when
something is added, never when it is changed or removed:

- A table's definition may take half of a value, which leaves room for the states and timestamps of later versions. The check is made on a trial copy
  of the schema. The earlier check measured the statement's definition, and so missed the names that the catalog gives to unnamed indexes.
- Every write of a job's record clips its texts to 2 KB. Clipping the error where it is raised would have needed every source of errors to remember to.
- The bound on active jobs was a count followed by a write, so concurrent clients could pass it. The write is now conditional on a counter of recorded jobs.

## The quota

| Option | Against |
|---|---|
| Keep etcd's quota, and compact, defragment and clear the alarm when it is raised | All writes fail meanwhile, so nodes can lose their leases. If live data fills it, no `DROP` can be recorded to make room. |
| Raise etcd's quota | It postpones the same outage. |
| Switch it off, and refuse only the statements that add data | Chosen. The file then has no hard bound, and relies on compaction keeping up. If it does not, the quota stops new jobs, and so the history that they make. |

The leader compacts whenever the bytes in use have grown by 32 MB. It compacts to the present revision, since a watcher that is behind already knows
how to read the state afresh. Freed pages are used again, so a steady load needs no defragmenting, which stalls the member.

Measured with three clients that create and drop indexes on tables with a 350 KB default, one run each
([etcd-churn.txt](../bench/results/etcd-churn.txt)): the file had 331 MB after 191 statements before, and 68 MB after 514 with the change.

## What is not bounded in bytes

etcd bounds its Raft log by entries: about 600 in memory, and on disk 2,000 plus what it has yet to purge, which it does every 30 s. In those runs the log on disk
reached 464 MB. Twelve such clients kept nodes with `--memory 256MB` at about 200 MB. Smaller nodes were not measured.

A directory whose alarm was raised by an earlier build starts, and has the alarm cleared. If that build had filled it with records of failed jobs, of megabytes each,
the cluster serves, but those records keep it over the quota, and new tables and indexes are refused.
