package bind

import (
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Meaning lists what a binder has resolved in one text, in order. It leaves out the views, defaults and bodies that
// the text uses, since each of those is a text of its own. A nil Meaning lists nothing.
//
// A whole row that is only passed on or printed adds nothing: as in PostgreSQL, it has its table's present columns.
type Meaning struct {
	Referents []Referent
	// Offered has, by their IDs, the columns in FROM that are fields of a function's rows. Which of them a query reads
	// is known only once the whole query is built.
	Offered map[int]Referent
}

// A Referent is one thing that a text means: a routine, an enum's value, or a column of a table.
type Referent struct {
	Object catalog.TableID
	// Name is the stored form of an enum's value, or the name of a column, if a star could pass that on.
	Name string

	// These describe a column.
	Slot      int
	Type      datum.Type
	Collation string
}

// Add appends a referent.
func (m *Meaning) Add(r Referent) {
	if m != nil {
		m.Referents = append(m.Referents, r)
	}
}

func referentOf(field Column) Referent {
	return Referent{catalog.TableID(field.Origin.Table), field.Name, field.Origin.Slot, field.Type, field.Collation}
}

// addFields lists fields that a text takes from a row, unless the row belongs to no table.
func (m *Meaning) addFields(fields ...Column) {
	for i := 0; m != nil && i < len(fields); i++ {
		if fields[i].Origin.Table != 0 {
			m.Add(referentOf(fields[i]))
		}
	}
}

// addPlaces is addFields for fields whose names may change.
func (m *Meaning) addPlaces(fields ...Column) {
	for i := 0; m != nil && i < len(fields); i++ {
		place := fields[i]
		place.Name = ""
		m.addFields(place)
	}
}

// Offer notes a column of a function in FROM.
func (m *Meaning) Offer(id int, field expr.Field) {
	if m == nil || field.Origin.Table == 0 {
		return
	}
	if m.Offered == nil {
		m.Offered = map[int]Referent{}
	}
	m.Offered[id] = referentOf(columnOf(field))
}

// EnterStored has the binder take what follows for another text, with its own pins, until leave is called.
func (b *Binder) EnterStored(uses []catalog.TableID) (leave func()) {
	pins, meaning := b.Pins, b.Meaning
	b.Pins, b.Meaning = PinTo(uses), nil
	return func() { b.Pins, b.Meaning = pins, meaning }
}
