# The checker's first runs found crashes on bad disks and a false cancellation

Status: current.

No run with all safeguards on gave a wrong row, lost a write, or showed an index that
differed from its table. It did find the following. The fixes are other people's, and have their own entries.

| Symptom | Seeds | Why earlier tests missed it |
|---|---|---|
| A node exited when its Raft log met a full disk, and panicked when its store did. | 1 to 4, 8 and others | It was known, and being worked on: until then no test could fill a disk. See [54](054-wait-on-a-full-disk.md). |
| A node with one bad byte in a file of its store panicked at every start. In two runs writes never resumed. | 5, 7, 12 | The same. |
| `CREATE INDEX` was answered with 57014, which says that it was rolled back, and the index was built all the same. A node was cut off from etcd 6 ms before the answer. | 109; then 508, with a cancel request | It needs a cancellation and a cut within milliseconds of each other. Here a quarter of all builds are cancelled, at a random moment. See [56](056-report-only-recorded-cancellations.md). |

The last one showed once in the first 27 full-length runs after the disk bugs were fixed. With
`--faults cut-from-etcd,isolate,kill,stop` it showed in one run of four. After the fix, twelve such
runs passed, and so did seed 109. That is weak evidence for so rare a race.

## A false alarm

In seeds 104, 105 and 303 a paused node died and logged nothing. We first suspected the supervisor.
Then the logs showed that all three had died within the same fraction of a second, in three separate runs,
just as the shell that had started those runs in the background ended. All three seeds pass
when their shell outlives them.

## Totals

From the fix of the disk bugs until this entry, on code that changed meanwhile: 69 runs of 60 or 90 s,
2678 faults, 9939 index changes and 962244 transactions. 64 runs passed. The other five
are the two false cancellations and the three false alarms above.

## What was loosened

An independent review of the changed tests found three things weaker than they first were.
All three have been put back: see [83](083-scenarios-wait-for-their-race.md).

- Kinds of fault were added after the first failures, so six kept seeds no longer drew the faults that they failed on.
  Each failure is now kept as a plan, which lists its faults.
- A missing safeguard was given ten runs to be noticed in, where it had two. With two, the delete-only state and the
  deadline with the fence both went unnoticed under the race detector. The scenarios were sharpened, and it is two again.
- The scenarios for safeguards did not wait for leaks. They do again.
