package exec

import (
	"context"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// KeptRows holds a result's rows for a cursor that scrolls or outlives its transaction. They spill
// to disk, and depend on no statement.
type KeptRows struct {
	x      Execution // runs no plan; it has the rows' memory account
	rows   *rowBuffer
	reader *cursor
}

// NewKeptRows returns an empty list. The caller must close it.
func (w *Workspace) NewKeptRows(columns []plan.Column) *KeptRows {
	k := &KeptRows{x: Execution{Workspace: w, columns: columns}}
	k.x.Env.Memory = w.memory.Account(nestedAllowance)
	k.rows = k.x.newRowBuffer(len(columns))
	k.reader = k.rows.newCursor()
	return k
}

// Add appends a copy of a row.
func (k *KeptRows) Add(row []datum.Datum) error { return k.rows.add(row) }

// Deliver passes the row at a position, which counts from 0, to send.
func (k *KeptRows) Deliver(ctx context.Context, position int, send func([]datum.Datum) error) error {
	k.x.Env.Context = ctx
	row, err := k.reader.at(position)
	if err != nil {
		return err
	}
	err = k.x.Deliver(row, send)
	if len(k.reader.data) > wideBlockBytes {
		clear(row)
		k.reader.reset()
	}
	return err
}

// Close frees the rows' memory and files.
func (k *KeptRows) Close() {
	k.rows.close()
	k.x.Env.Memory.Close()
}
