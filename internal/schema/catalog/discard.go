package catalog

// This file says what a private schema takes from a table that other sessions can write.

// OthersCanWrite reports whether an id is that of such a table.
func (s *Schema) OthersCanWrite(id TableID) bool {
	t := s.Published().TableByID(id)
	return t != nil && t.IsTable() && t.Materialized == nil && !s.Published().IsTemporary(t.Namespace)
}

// Truncates reports whether the transaction has emptied the table.
func (s *Schema) Truncates(id TableID) bool {
	return s.Drafts(id) && s.OthersCanWrite(id) && s.drafted[id]&Emptied != 0
}

// DiscardedOf says what the transaction has dropped, emptied or renamed: the whole table, or else the columns in some slots.
func (s *Schema) DiscardedOf(id TableID) (whole bool, slots []int) {
	if !s.OthersCanWrite(id) {
		return false, nil
	}
	old, t := s.Published().TableByID(id), s.tables[id]
	if t == nil || s.Truncates(id) || t.FullName() != old.FullName() || s.renamesScope(old.Namespace) {
		return true, nil
	}
	for slot := range old.Columns {
		if was, is := &old.Columns[slot], &t.Columns[slot]; !was.Hidden && (is.Dropped || is.Name != was.Name) {
			slots = append(slots, slot)
		}
	}
	return false, slots
}

// Discards reports whether the transaction has dropped, emptied or renamed the table or any of its columns.
func (s *Schema) Discards(id TableID) bool {
	whole, slots := s.DiscardedOf(id)
	return whole || len(slots) > 0
}

func (s *Schema) renamesScope(namespace TableID) bool {
	was, is := s.Published().Scope(namespace), s.Scope(namespace)
	return was != nil && is != nil && was.Name != is.Name
}
