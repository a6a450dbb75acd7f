package catalog

import (
	"slices"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Conversion gives a column of a rewritten row its value, computed from the old row.
//
// The row's copy and each of its entries are derived apart, on any node, and a write derives them
// again to remove them. So a conversion carries all that its value depends on, besides the row.
type Conversion struct {
	Slot  int
	Value *expr.Expr

	// These are set only since wire.V6.
	Keeps   *KeptKey `json:",omitzero"`
	Now     int64    `json:",omitzero"` // the Unix time, in microseconds, that a text such as 'now' or 'today' refers to
	Machine uint64   `json:",omitzero"` // unless it is 0, only a node that expr.IsMachine of this may convert
}

// Convert turns a row of the table, with the target's new columns, into a row of the target.
func (a *Alteration) Convert(env *expr.Env, dst, row []datum.Datum) (err error) {
	if err := a.CheckMachine(); err != nil {
		return err
	}
	copy(dst, row)
	for _, c := range a.Conversions {
		dst[c.Slot], err = c.eval(env, row)
		if err == nil && c.Keeps != nil {
			err = c.Keeps.check(row[c.Slot], dst[c.Slot], c.Value.Type)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Conversion) eval(env *expr.Env, row []datum.Datum) (datum.Datum, error) {
	if env != nil && c.Now != 0 {
		defer func(own time.Time) { env.TransactionTime = own }(env.TransactionTime)
		env.TransactionTime = time.UnixMicro(c.Now)
	}
	return c.Value.Eval(env, row)
}

// ErrUnlikeMachines is the error of a conversion whose Machine some node is not.
var ErrUnlikeMachines = pgerr.New(pgerr.NotInPrerequisiteState, "the column cannot be converted so while the nodes differ in their arithmetic or their rules for time zones").AsOurLimit().
	WithHint("Compute the values with UPDATE, or drop the column's indexes first and change its type outside a block.")

// CheckMachine fails if this node might convert a row differently from the others.
func (a *Alteration) CheckMachine() error {
	if slices.ContainsFunc(a.Conversions, func(c Conversion) bool { return c.Machine != 0 && !expr.IsMachine(c.Machine) }) {
		return ErrUnlikeMachines
	}
	return nil
}

// makeRepeatable is for a conversion whose values are to be in an index.
func (c *Conversion) makeRepeatable() error {
	switch {
	case c.Now != 0:
		c.Machine = c.Value.NeedsMachine()
	case c.Value.ParsesTime() || c.Value.IsApproximate(): // some node knows neither field
		return pgerr.Unsupported("converting an indexed column by the clock or the processor before every node has been upgraded").WithHint("Finish the upgrade.")
	}
	return nil
}
