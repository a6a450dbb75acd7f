# Checksum every value in etcd

Status: current. What it left unchecked could lose a table, until [238](238-start-etcd-from-a-checksummed-checkpoint.md).

**Symptom.** Seed 2002 never settled. All three nodes answered XX000, for good, to anything that read the
jobs: one job's record had a wrong byte in the word `true`. The same byte in the catalog could have
changed an index's definition unnoticed.

**Cause.** etcd's database has no checksums. Our reading of the logs: a file on one node was corrupted while etcd had no
leader, so its member started from its own disk and not from a copy. The error then appears on the other
nodes one after another, as their members restart and copy from the leader.

**Options.** etcd can compare hashes between members, but it only raises an alarm, and needs them running. A hash
of the database kept beside it would miss the newest writes. We chose a checksum in every value, over the key
and the value, added and removed by the client. It also protects an operator's own etcd.

**Fix.** A member checks every value, and that its revisions agree, before it starts. If one fails it counts as empty, and
copies from the others. Every read checks too.

**Why tests missed it.** We knew of the gap, had written it down in [55](055-rebuild-a-corrupt-store.md), and thought it narrow.
About 140 runs had not hit it. We had not seen that a member would pass the damage on.
Now: `TestAChangedValueInEtcdSpreadsNowhere`.

**Left.** Deletions, lease ids and the pages' own structure have no checksum.
