package shard

// HighestFence returns a schema version that must have been published, by what this node's replicas have applied.
func (h *Host) HighestFence() (version uint64) {
	for _, m := range h.machines.Range {
		version = max(version, m.(*machine).current().Fence)
	}
	return version
}
