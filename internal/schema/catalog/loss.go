package catalog

// A shard can go on without writes that it had acknowledged, mostly on an operator's word. Those may be a build's
// entries, or one half of a commit whose rows and entries are on different shards. So the catalog counts
// such losses, and a secondary index that is older than the last one is suspect until it is rebuilt.

// NoteLoss makes every secondary index suspect, including those that are being built.
func (e *Edit) NoteLoss() { e.next.losses, e.head = e.next.losses+1, true }

// Losses returns how often a loss has been noted.
func (s *Schema) Losses() uint64 { return s.losses }

// Suspect reports whether an index is invalid for LostWrites.
func (s *Schema) Suspect(ix *Index) bool { return !ix.Primary && s.Predates(ix) }

// Predates reports whether a loss has been noted since an index, even a primary one, got its id.
func (s *Schema) Predates(ix *Index) bool { return ix.Losses < s.losses }

// Reported returns a foreign key as users are to see it. One that was last proven before a loss is NotValid,
// since a row may have lost its parent. Writes treat the two states alike.
func (s *Schema) Reported(fk ForeignKey) *ForeignKey {
	if fk.State == Valid && fk.Losses < s.losses {
		fk.State = NotValid
	}
	return &fk
}

// ErrSuspect is the error of a statement that cannot do without a suspect index.
func ErrSuspect(ix *Index) error { return LostWrites.Err(ix) }
