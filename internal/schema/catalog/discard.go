package catalog

// This file says what a private schema takes from a table that other sessions can write.

// OthersCanWrite reports whether an id is that of such a table.
func (s *Schema) OthersCanWrite(id TableID) bool {
	t := s.Published().TableByID(id)
	return t != nil && t.Materialized == nil && !s.Published().IsTemporary(t.Namespace)
}

// writable returns such a table as it is published, or nil if it is none or s has not changed it.
func (s *Schema) writable(id TableID) *Table {
	if s.Drafts(id) && s.OthersCanWrite(id) {
		return s.Published().TableByID(id)
	}
	return nil
}

// Truncates reports whether the transaction has emptied the table.
func (s *Schema) Truncates(id TableID) bool {
	return s.writable(id) != nil && s.drafted[id]&Emptied != 0
}

// Replaces reports whether it has dropped the table, and given the name to another or to a view, also in a schema that it has made again.
func (s *Schema) Replaces(id TableID) bool {
	old := s.writable(id)
	if old == nil || s.tables[id] != nil {
		return false
	}
	heir := s.Object(old.FullName())
	if was := s.Published().Scope(old.Namespace); heir == nil && was != nil {
		if is := s.Object(was.FullName()); is != nil {
			heir = s.Object(Name{is.ID, old.Name})
		}
	}
	return heir != nil && (heir.IsTable() || old.IsTable() && heir.View != nil)
}

// Discards reports whether it gives up the values of the table or of one of its columns, or gives their name to others.
func (s *Schema) Discards(id TableID) bool {
	old, t := s.writable(id), s.tables[id]
	return old != nil && (t == nil || s.Truncates(id) || s.passesName(old, t) || changesColumn(old, t, func(was, is *Column) bool { return is.Dropped }))
}

// DiscardsColumn is Discards for one column of the published table.
func (s *Schema) DiscardsColumn(id TableID, slot int) bool {
	old, t := s.writable(id), s.tables[id]
	if old == nil || slot >= len(old.Columns) || old.Columns[slot].Hidden {
		return false
	}
	if heir := s.Object(old.FullName()); t == nil || s.Truncates(id) || heir != nil && heir.ID != id {
		return true
	}
	heir, named := t.Column(old.Columns[slot].Name)
	return t.Columns[slot].Dropped || named && heir != slot
}

// Renames reports whether the table stays, and has lost its name or a column's.
func (s *Schema) Renames(id TableID) bool {
	old, t := s.writable(id), s.tables[id]
	return old != nil && t != nil && (old.FullName() != t.FullName() || changesColumn(old, t, func(was, is *Column) bool { return was.Name != is.Name }))
}

// changesColumn reports whether a column that clients could name passes a test.
func changesColumn(old, t *Table, test func(was, is *Column) bool) bool {
	for slot := range old.Columns {
		if !old.Columns[slot].Hidden && test(&old.Columns[slot], &t.Columns[slot]) {
			return true
		}
	}
	return false
}
