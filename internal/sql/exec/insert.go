package exec

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/value/datum"
)

// ON CONFLICT locks its rows in batches, of at most this many rows or bytes.
const (
	conflictBatchRows  = 256
	conflictBatchBytes = allowance
)

// An inserter is the operator of an INSERT or a COPY FROM.
type inserter struct {
	x       *Execution
	node    *plan.Insert
	input   operator
	row     []datum.Datum
	held    int             // bytes reserved for row
	batch   [][]datum.Datum // proposed rows whose locks are held
	drained bool
}

func (x *Execution) insert(node *plan.Insert) (operator, error) {
	input, err := x.open(node.Input, everything)
	return &inserter{x: x, node: node, input: input, row: make([]datum.Datum, len(node.Row))}, err
}

func (in *inserter) next() ([]datum.Datum, error) {
	for {
		row, err := in.nextProposed()
		switch {
		case err != nil:
			return nil, err
		case row == nil:
			return nil, in.x.finishWrites()
		}
		row, err = in.write(row)
		if row != nil || err != nil {
			return row, err
		}
	}
}

// propose makes a whole, valid row from the next row of the input.
func (in *inserter) propose() ([]datum.Datum, error) {
	for !in.drained {
		given, err := in.input.next()
		in.drained = given == nil
		if in.drained || err != nil {
			return nil, err
		}
		if err := in.x.Env.EvalRow(in.row, in.node.Row, given, &in.held); err != nil {
			return nil, err
		}
		if proceed, err := in.x.Statement.Propose(&in.x.Env, in.node.Table, in.row); proceed || err != nil {
			return in.row, err
		}
	}
	return nil, nil
}

func (in *inserter) nextProposed() (row []datum.Datum, err error) {
	if in.node.Conflict == nil || in.x.Statement.Triggers() != nil { // a routine must find the earlier rows written
		return in.propose()
	}
	if len(in.batch) == 0 {
		if err := in.fillBatch(); err != nil || len(in.batch) == 0 {
			return nil, err
		}
	}
	row, in.batch = in.batch[0], in.batch[1:]
	return row, nil
}

func (in *inserter) fillBatch() error {
	for bytes := 0; len(in.batch) < conflictBatchRows && bytes < conflictBatchBytes; {
		row, err := in.propose()
		if err != nil {
			return err
		}
		if row == nil {
			break
		}
		in.batch, bytes = append(in.batch, cloneRow(row)), bytes+sizeOf(row)
	}
	if len(in.batch) < 2 {
		return nil
	}
	return in.x.Statement.Reserve(in.x.Env.Context, in.node.Table, in.node.Conflict.Arbiters, in.batch)
}

func (in *inserter) add(row []datum.Datum) error {
	in.x.Tally.Add(in.node.Table, querystats.Inserted, 1)
	return in.x.Statement.Insert(in.node.Table, row)
}

// write returns the row that RETURNING reads, or nil if nothing was written.
func (in *inserter) write(row []datum.Datum) ([]datum.Datum, error) {
	t, conflict := in.node.Table, in.node.Conflict
	if conflict == nil {
		return row, in.add(row)
	}
	old, own, err := in.x.Statement.Conflict(in.x.Env.Context, t, conflict.Arbiters, row)
	switch {
	case err != nil:
		return nil, err
	case old == nil:
		if placed, err := in.x.Statement.PlaceMovedRow(t, conflict.Arbiters, row); err != nil {
			return nil, err
		} else if placed {
			return in.write(row)
		}
		return in.withXmax(row, 0), in.add(row)
	case len(conflict.Set) == 0:
		return nil, nil
	case own:
		return nil, pgerr.New(pgerr.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time").
			WithHint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values.")
	}
	both := slices.Concat(old.Values, row)
	if ok, err := conflict.Where.Holds(&in.x.Env, both); !ok || err != nil {
		return nil, err
	}
	if top := in.x.top(); top.returns || top.plan.Root != plan.Node(in.node) { // otherwise the row goes nowhere
		if err := in.x.checkWhole(t, old.Ref); err != nil {
			return nil, err
		}
	}
	updated, err := in.x.update(t, old, conflict.Set, both, in.row)
	if updated != nil {
		in.noteProposedDefaults(both[:len(both)-len(row)], both[len(both)-len(row):], updated)
	}
	return in.withXmax(updated, 1), err
}

func (in *inserter) withXmax(row []datum.Datum, xmax int64) []datum.Datum {
	if !in.node.Xmax || row == nil {
		return row
	}
	return append(slices.Clip(row), datum.NewInt(xmax))
}

// noteProposedDefaults follows an update that may have taken defaults from the proposed row.
// A value that the row had before does not count: a backfill sees that, and waits for the row.
func (in *inserter) noteProposedDefaults(old, proposed, updated []datum.Datum) {
	for _, set := range in.node.Conflict.Set {
		if slot := set.Slot; set.ReadsDefault && updated[slot] == proposed[slot] && updated[slot] != old[slot] {
			in.x.Statement.NoteDefault(in.node.Table, slot)
		}
	}
}
