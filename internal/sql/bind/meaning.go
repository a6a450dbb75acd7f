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
	Slot   int        // of a column
	Type   datum.Type // of a column
	Name   string     // the stored form of an enum's value, or a name that is part of the meaning
}

// Add appends a referent.
func (m *Meaning) Add(r Referent) {
	if m != nil {
		m.Referents = append(m.Referents, r)
	}
}

func columnReferent(origin expr.Origin, t datum.Type) Referent {
	return Referent{Object: catalog.TableID(origin.Table), Slot: origin.Slot, Type: t}
}

// addField lists a field that a text takes from a row or gives to one, unless the row belongs to no table.
func (m *Meaning) addField(origin expr.Origin, t datum.Type) {
	if origin.Table != 0 {
		m.Add(columnReferent(origin, t))
	}
}

// Offer notes a column of a function in FROM. A star passes its name on, so that counts too.
func (m *Meaning) Offer(id int, field expr.Field) {
	if m == nil || field.Origin.Table == 0 {
		return
	}
	if m.Offered == nil {
		m.Offered = map[int]Referent{}
	}
	offered := columnReferent(field.Origin, field.Type)
	offered.Name = field.Name
	m.Offered[id] = offered
}

// EnterStored has the binder take what follows for another text, with its own pins, until leave is called.
func (b *Binder) EnterStored(uses []catalog.TableID) (leave func()) {
	pins, meaning := b.Pins, b.Meaning
	b.Pins, b.Meaning = PinTo(uses), nil
	return func() { b.Pins, b.Meaning = pins, meaning }
}
