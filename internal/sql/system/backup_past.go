package system

import (
	"math"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/history"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file lists the definitions and the counters of a past moment, for backups.

// countersAtSnapshot returns positions that are beyond every value in a statement's snapshot, although a counter may
// have been set back or have wrapped since.
func (c Cluster) countersAtSnapshot(env *expr.Env, sequences *catalog.Sequences) (history.Counters, error) {
	present := history.Counters{}
	for _, found := range schemaOf(env).Lasting("").Sequences() {
		last, called, err := sequences.Last(env.Context, found.Sequence)
		if err != nil {
			return nil, err
		}
		present[found.ID] = catalog.Position{Sequence: found.ID, Last: last, Called: called}
	}
	since, err := history.FormersSince(env.Context, c.Plane, sessionOf(env).Statement().Snapshot())
	return rewound(present, since), err
}

// rewound returns the counters before some records. A record goes before a present position, whatever its revision.
func rewound(present history.Counters, records history.Formers) history.Counters {
	recorded := history.Counters{}
	recorded.Rewind(records, nil)
	for id, position := range present {
		if _, found := recorded[id]; !found {
			position.Revision = math.MaxInt64
			recorded[id] = position
		}
	}
	return recorded
}

// definitionsBetween is ledgerline.definitions for a period in which none of them has changed, with the counters of its
// end. Rows of the kind "counter" follow, newest first. Each sets a counter as it was until some time within the period.
// Its arguments are the snapshot of an earlier backup, at which no DDL was committing, and the two ends of the period.
func (c Cluster) definitionsBetween(system *plan.System) *plan.Source {
	return &plan.Source{
		Name: "ledgerline.definitions_between", Args: slices.Repeat([]datum.Type{datum.Int8.Type()}, 3),
		Columns: columns("kind text, name text, statement text, has_primary_key bool, layout text, shape text, until bigint"),
		Rows: func(env *expr.Env, args row) ([]row, error) {
			snapshot, after, through := base.Timestamp(args[0].Int()), base.Timestamp(args[1].Int()), base.Timestamp(args[2].Int())
			present, err := c.Leases.Newest(env.Context)
			if err != nil {
				return nil, err
			}
			var sequences []*catalog.Sequence
			for _, found := range present.Lasting("").Sequences() {
				sequences = append(sequences, found.Sequence)
			}
			positions, err := catalog.Positions(env.Context, c.Plane, sequences)
			if err != nil {
				return nil, err
			}
			records, err := history.FormersSince(env.Context, c.Plane, snapshot)
			if err != nil {
				return nil, err
			}
			_, records = records.Atomic(present).Split(after + 1)
			within, since := records.Split(through)
			counters := history.Counters{}
			for _, position := range positions {
				counters[position.Sequence] = position
			}
			return listPast(present.Before(since), system, rewound(counters, since), within)
		},
	}
}

func listPast(past *catalog.Schema, system *plan.System, counters history.Counters, within history.Formers) (rows []row, err error) {
	listed, err := listDefinitions(past, system, counters)
	for _, l := range listed {
		rows = append(rows, append(l.row(), text(layoutOf(l.table)), text(history.Shape(l.table)), integer(0)))
	}
	sequences := map[catalog.SequenceID]catalog.NamedSequence{}
	for _, found := range past.Sequences() {
		if past.DatabaseOf(found.Record.Namespace) != nil { // a temporary one can be recorded before its namespace is installed
			sequences[found.ID] = found
		}
	}
	counters.Rewind(within, func(until base.Timestamp, position catalog.Position) {
		if found, existed := sequences[position.Sequence]; existed {
			d := definitions{schema: past, database: past.DatabaseOf(found.Record.Namespace)}
			d.addCounter("counter", found, position)
			rows = append(rows, append(d.rows[0].row(), text(""), text(""), integer(until)))
		}
	})
	return rows, err
}
