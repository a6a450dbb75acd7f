package catalog

// MapBytes returns about how much memory the schema's own maps take. No other version shares them.
func (s *Schema) MapBytes() int {
	const narrow, wide = 28, 56 // an entry by id, and one by name
	return narrow*(len(s.tables)+len(s.byIndex)+len(s.sizes)+len(s.enums)+len(s.drafted)) +
		wide*(len(s.byName)+len(s.drops)+len(s.children)+len(s.roles)+len(s.routines))
}

// DraftBytes returns the stored size of the definitions that a private schema may have changed.
func (s *Schema) DraftBytes() (bytes int) {
	for id := range s.drafted {
		bytes += s.sizes[id]
	}
	return bytes
}
