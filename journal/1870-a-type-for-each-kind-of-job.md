# A type for each kind of job, over one flat record

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness.

## The problem

One struct of 55 stored fields served every kind of job, and only comments said which kind used which. Each rule
(the next step, the transition, whether it can be cancelled or paused, its report, its fault point, its size)
was one function that branched on the kind. So a new kind meant edits in as many places, and an ALTER TABLE was
read out of conditions such as `j.alters() && j.Kind == changeTables` in several files.

The JSON could not change: nodes of the last release read and rewrite the same records during an upgrade.

## The options

Only the last was built. The others were rejected on reading the code.

1. **Arguments as a nested value, decoded by kind**, as in TiDB. That is another format. Writing both forms would
   keep two copies of every field, and a node of the last release would drop the new one when it rewrote a record.
2. **A whole struct for each kind, behind an interface**, with a decoder that chooses by `Kind`. The format could stay, but
   - a job changes its kind. A REINDEX becomes a drop, and keeps its build's fields, which its report reads.
     An ALTER TABLE is a `create index` during each of its builds;
   - the owner copies records by value, for a dry run, a proposal and a compare-and-swap. Behind an interface each
     copy needs a clone, and a missed one is a data race that compiles.
3. **Only grouping the fields** in embedded structs. It documents them, but checks nothing, and the branches stay.
4. **Embedded parts, and a view for each kind.** The record is a header of 18 stored fields and ten parts, of 1 to 10 fields.
   It is still one value and one flat object. A view, such as `dropJob`, points to the header and to the parts that
   its kind may use, and has the rules as methods. A rule of a drop that names `Snapshot` does not compile.
   `alterJob` is composed of a commit and a build, and `stagedJob` wraps that, which is how they work.

## What it does not do

The owner's actions, which do the I/O, still get the whole record, since each ends by saving or proposing it. The run's
shared code still names a kind in a few places: a build yields to splits and has its gate watched, and a drop is checked against views.

## What we had guessed wrong

- That `Kind` says the kind. An ALTER TABLE is known by `Spare`, and a held one by `Holder`. `job.rules` is now the one place that knows.
- That `Round` is a build's. The drop that ends a REINDEX inherits it, and if it is above 0 spends a version on giving it to
  the old index. That is harmless, and was kept, so `Round` is in the part that all jobs on an index share.
- That embedding is free. Package json silently leaves out a name that two parts have, so a test forbids that.

One thing differs. A job of a kind that the release lacks used to fall through to the code of ALTER INDEX. It is now refused with 0A000.

## How it was checked

The 55 keys, with their types and options, are the same before and after. The former rules and the new were run on 500,000 random records
of every kind, and agreed on the next step, the report, and whether the job is queued, can be cancelled or paused, and removes.
That test was not kept, since it holds the former code. The models run the shipped transitions, with their checks unchanged.

## Taken out of the package

Choosing an index's routing from a sample knows nothing of jobs, and is now package `routing`. The migration and the
collection of dropped indexes stayed. The first records jobs that no client may, and the second needs the owner's term, fences and searches.
