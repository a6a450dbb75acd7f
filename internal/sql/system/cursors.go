package system

import (
	"time"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/expr"
)

// A Cursor is one that a session has declared.
type Cursor struct {
	Name, Statement string
	Hold, Scroll    bool
	Declared        time.Time
}

// psycopg looks here before it closes a cursor that it has not used.
var pgCursors = &plan.Source{
	Name:    "pg_cursors",
	Columns: columns("name text, statement text, is_holdable bool, is_binary bool, is_scrollable bool, creation_time timestamptz"),
	Rows: func(env *expr.Env, _ row) (rows []row, _ error) {
		for _, c := range sessionOf(env).Cursors() {
			rows = append(rows, row{text(c.Name), text(c.Statement), datum.NewBool(c.Hold), datum.NewBool(false), datum.NewBool(c.Scroll), datum.NewInt(datetime.FromTime(c.Declared))})
		}
		return rows, nil
	},
}
