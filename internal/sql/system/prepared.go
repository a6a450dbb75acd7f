package system

import (
	"time"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/expr"
)

// A Prepared is a statement that a session has prepared under a name.
type Prepared struct {
	Name, Statement     string
	At                  time.Time
	Parameters, Results []datum.Type // Results is nil if it returns no rows
	FromSQL             bool
}

var pgPreparedStatements = &plan.Source{
	Name:    "pg_prepared_statements",
	Columns: columns("name text, statement text, prepare_time timestamptz, parameter_types regtype[], result_types regtype[], from_sql bool"),
	Rows: func(env *expr.Env, _ row) (rows []row, _ error) {
		for _, p := range sessionOf(env).Prepared() {
			results := datum.Null
			if p.Results != nil {
				results = regtypes(p.Results)
			}
			rows = append(rows, row{text(p.Name), text(p.Statement), datum.NewInt(datetime.FromTime(p.At)), regtypes(p.Parameters), results, datum.NewBool(p.FromSQL)})
		}
		return rows, nil
	},
}

func regtypes(types []datum.Type) datum.Datum {
	elements := make([]datum.Datum, len(types))
	for i, t := range types {
		elements[i] = datum.NewReg(t.OID(), t.Base().String())
	}
	return datum.NewArray(elements)
}
