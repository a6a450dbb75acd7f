# A model shows what each guard of the F1 index states prevents

Status: current, but the deadline's test changed when waivers were removed; see [204](204-objections-instead-of-waivers.md).

The design has three guards that keep at most two schema versions in use. The *grant*: a node
gets a lease only on the current version. The *deadline*: a shard refuses a commit after the
writer's lease has ended. The *fence*: a shard refuses writes made under a version older than
the one that a job has set. The design asks for a test that fails without each. To write those
we had to know what each one alone prevents.

`change/state_model_test.go` builds an index on one row and drops it, or rolls it back, with
two nodes that read and write freely and one write that may be delayed for any time. It runs
the shipped steps, states and lease rule. Counting time from 0 to 3 gave 3.1 million states.
Keeping times relative to the present gave 739,344, and lets time run without end.

| Removed | Shortest counter-example |
|---|---|
| Grant | A node writes under a version two behind. |
| Deadline | A delayed write is acknowledged under a version two behind, after its lease expired. |
| Fence | A gateway gives up on a write and releases its lease. The write arrives after the job has moved on, inside its deadline. |
| Delete-only | A node that knows nothing of the index orphans an entry. |
| Waiting for a read's timestamp before release | A delete-only write commits below a read that used the index. |

Two things were not as we had expected.

**The deadline and the fence cover for each other** in the classic story of the paused writer.
Either alone stops it. So on real processes the fence's test switches the deadline off in both
of its runs. The case that needs the fence by itself is shown only in the model.

**The deadline's own test is about waivers.** A waived duplicate that arrives after publication
is only one version behind, so no fence refuses it. Without the deadline, a published unique
index ends up with two equal values.
