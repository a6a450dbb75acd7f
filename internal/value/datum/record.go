package datum

// Record is the kind of a whole row. The binder alone gives it to values, in order to choose among overloads.
// A row is computed, stored and sent as text. An array of rows holds such texts, and keeps this kind, but never leaves
// its statement's gateway. So no format has this kind.
const Record = InternalChar - 1

// RowType returns the type of the rows of a table, a view or a composite type. That of table 0 is PostgreSQL's record,
// the type of a row that belongs to none.
func RowType(table uint32) Type { return Type{Kind: Record, Mod: int32(table)} }

// RowsOf is the inverse of RowType. It returns 0 for any other type.
func (t Type) RowsOf() (table uint32) {
	if t.Kind != Record {
		return 0
	}
	return uint32(t.Mod)
}

// IsRowArray reports whether t is a type of arrays of rows.
func (t Type) IsRowArray() bool { return t.Kind == Record && t.Array }
