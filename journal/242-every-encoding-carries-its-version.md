# Every encoding carries its version, and a cluster version gates new fields

Status: current.

## The problem

Package `wire` is positional and rejects trailing bytes, and the handshake demanded equal protocol versions. So one new field would have
made old directories unreadable and a rolling upgrade impossible. Only the row and key encodings had a test that noticed a change of bytes.

## The decision

One sequence of versions serves for messages, directories and the cluster. It starts at 2, because existing directories say 1 and
the old binaries refuse a higher number cleanly. Had we renamed that field, an old binary would have taken the identity for damaged, and set the data aside.

- **Encodings.** The first byte is the version, and `Codec.Since` guards a later field. The encoder writes the lowest version that can
  represent the message, so it needs to know neither the peer nor the cluster version, and there is no process-wide state. It makes a second pass
  only when it has left out a zero field and a later field then raises the version.
- **The cluster version** is a key in etcd. A node registers with the newest version that its binary supports, in a transaction that fails if the cluster
  version has changed since the node checked it. The version rises to the registry's minimum, in a transaction that fails if any node has registered since the reading.
  A node that is down counts until it is removed: a dead node may return, and may hold the only copy of something.
- **Directories** record the cluster version, not the binary's, so a node can go back until the version rises. The record may lag. That is safe, because
  a node checks etcd before it opens its store or its log, where an unreadable record would count as corruption.

| Considered, not built | Why not |
|---|---|
| Tagged fields, as in Protocol Buffers | A tag for every field on the hot path, and every `Wire` method rewritten. Skipping an unknown field is wrong for a Raft command anyway. |
| New fields at the end, absent if the input ends | Nested messages have no length, so only the outermost could grow. |
| A version negotiated for each connection | Stored records and Raft entries outlive connections, and are forwarded as bytes. |
| An operator's command to raise the version | One more step to forget. Leaving one node on the old binary gives the same trial period. |

## The tests

`test/format` finds the message types in the linker's type table and checks them against the `Wire` methods in the sources, so a new
type without a golden fails, and nobody keeps a list. The price is one `go:linkname` in a test. Each sample is stored with the fields that it
decodes to, because a round trip alone misses two fields that have swapped places.

## What went wrong, and what is left open

We assumed that everything given to `Unmarshal` came from `Marshal`. The marker of an ingested SST set was an empty value read as `wire.Empty`, so
every index build failed until the marker had a version too.

Nothing enforces the gate: code that sets a new field too early produces messages that older nodes reject as malformed. No real field has been added yet.
The upgrade test uses a fault switch that makes one binary claim a newer version, and `Since` is tested in package `wire` alone.
