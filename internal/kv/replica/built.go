package replica

import "fmt"

// A build ends with a change of the catalog, which is in etcd. If a shard's disks then go back to copies
// from a moment earlier, the catalog has an index, or a rewritten table, of which the shard has nothing.
// So before a build is published, each shard's leader stores a Receipt in etcd. A recovering replica reads it
// with the voter record, and treats it as it does those of witness.go. A replica that accepts the loss
// deletes its shard's receipt, which lets the other replicas go on.

// receiptFormat has a fixed width, so that etcd can compare two receipts of a shard as strings.
const receiptFormat = "%020d %020d %d"

// MarshalText implements encoding.TextMarshaler. A later receipt of a shard has a greater text.
func (r Receipt) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, receiptFormat, r.entry.term, r.entry.index, r.shard), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Receipt) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), receiptFormat, &r.entry.term, &r.entry.index, &r.shard)
	return err
}

// noteBuilt takes a reading of the last build's receipt. Only the first reading can raise the recovery's,
// since the responses that it is compared with may be older than any other.
func (r *recovery) noteBuilt(built Receipt) {
	if !ignoresReceipts() && (r.voters == nil || built.entry.before(r.built)) {
		r.built = built.entry
	}
}

// hasBuilds reports whether no replica here lacks a build. If one does, a shutdown must not count as clean,
// or the next start would skip the recovery that reads the receipt.
func (h *Host) hasBuilds() bool {
	has := true
	h.eachGroup(func(g *Group) { has = has && (g.phase == dormant || !g.lacksBuild(g.logEnd())) })
	return has
}

// The methods below need g.mu.

// lacksBuild reports whether a log that ends at the given entry is from before the end of a build.
func (g *Group) lacksBuild(end entryID) bool {
	return g.recovery != nil && end.before(g.recovery.built)
}

// tickBuilt has a replica that waits for a lost build find out when the loss has been accepted.
func (g *Group) tickBuilt(now int64) {
	if r := g.recovery; now%rereadTicks == 0 && g.phase == running && g.Leader() == 0 && g.lacksBuild(g.logEnd()) {
		g.voterRecord.load(func(record VoterRecord) { r.noteBuilt(record.Built) })
	}
}
