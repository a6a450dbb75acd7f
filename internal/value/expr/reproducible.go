package expr

import (
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
)

// CheckReproducible refuses an immutable tree whose value could still differ from
// one node to another, or after an upgrade. An index cannot be built on one: a write
// finds the entry to delete by computing it again, on any node and years later.
func (e *Expr) CheckReproducible() (err error) {
	e.Walk(func(node *Expr) bool {
		if err == nil && node.Op == Call {
			err = node.checkReproducibleCall()
		}
		return err == nil
	})
	return err
}

func (e *Expr) checkReproducibleCall() error {
	if e.Func.approximate {
		return pgerr.Unsupported("%s in an index", e.Func.signature).
			WithDetail("The last digit of its result can depend on the processor.").
			WithHint("Store the result in a column, and index that.")
	}
	zone := e.zoneArgument()
	if zone == nil {
		return nil
	}
	name, err := zone.Fold(nil)
	if err != nil {
		return err
	}
	if name.Op != Const || !name.Value.IsNull() && datetime.UsesZoneDatabase(name.Value.Text()) {
		return pgerr.Unsupported("a named time zone in an index").
			WithDetail("The rules of a named zone change between editions of the tz database.").
			WithHint("Use 'UTC' or another constant offset, or store the local time in a column and index that.")
	}
	return nil
}

// zoneArgument returns the argument of a call that names a time zone, or nil.
func (e *Expr) zoneArgument() *Expr {
	switch {
	case e.Func.Name == "timezone" && e.Func.Args[0].Is(datum.Text):
		return e.Args[0]
	case e.Func.Name == "date_trunc" && len(e.Args) == 3:
		return e.Args[2]
	}
	return nil
}
