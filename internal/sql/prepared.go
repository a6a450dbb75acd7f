package sql

import (
	"maps"
	"slices"
	"time"
	"unsafe"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/sql/system"
	"ledgerline/internal/value/datum"
)

const (
	// maxStatements bounds what a client can prepare and never close.
	maxStatements = 10000

	// statementBytes is what a statement takes besides its text, tree and plan.
	statementBytes = 256
)

// A Statement is a query with the parameter and column types that were described
// to its client. Its plan changes with the schema, but those types must not.
type Statement struct {
	Parameters []datum.Type
	Columns    []plan.Column // nil if it returns no rows

	query *query
	plan  *genericPlan // nil for a utility statement, and if evicted
	adHoc bool         // the client does not know its columns yet, as in the simple protocol

	zone     *time.Location // the session's, when it was parsed
	now      *time.Time     // its transaction's, likewise, if it is prepared and has a literal such as 'now'
	relative bool           // it has such a literal
	labels   bind.Labels    // of its literals, if it is prepared
	period   uint64         // its block's, likewise
	inferred uint64         // the version of the schema that gave it its types, or 0
	told     bool           // the client has been told its columns

	counted querystats.Ref
	named   time.Time // when it was prepared, if it has a name
	fromSQL bool      // by PREPARE

	origins []plan.Origin // of its plan, if that is evicted

	evicted   bool  // only its text is kept
	footprint int64 // the memory of its tree and plan, if it is prepared
	charged   int   // bytes in the session's preparedMemory
}

// Text returns the statement as the client wrote it.
func (s *Statement) Text() string { return s.query.text }

// Origins returns those of the statement's Columns, or nil.
func (s *Statement) Origins() []plan.Origin {
	if s.plan == nil {
		return s.origins
	}
	return s.plan.Origins
}

// Told notes that the client has been told the statement's Columns, which then cannot change.
func (s *Statement) Told() { s.told = true }

// evict drops the tree and the plan of a query or a write, and keeps its text.
// Each execution then finds them in the plan cache, or parses the text again.
func (s *Statement) evict() {
	if s.plan != nil && s.plan.Copy == nil {
		s.origins = s.plan.Origins
		s.query, s.plan, s.evicted = &query{text: s.query.text, declared: s.query.declared}, nil, true
	}
}

// A statementSet holds a session's prepared statements, and charges their memory.
type statementSet struct {
	byName map[string]*Statement
	memory *preparedMemory
}

// add keeps a statement, whose text has the given footprint.
func (set *statementSet) add(name string, statement *Statement, footprint int64) error {
	switch {
	case set.byName[name] != nil:
		return pgerr.New(pgerr.DuplicatePreparedStatement, "prepared statement %q already exists", name)
	case len(set.byName) >= maxStatements:
		return pgerr.New(pgerr.ProgramLimitExceeded, "a session can have at most %d prepared statements", maxStatements)
	}
	statement.footprint = footprint
	if statement.plan != nil {
		statement.footprint += int64(statement.plan.Bytes)
	}
	// A session has only one unnamed statement. A small one is part of its connection's memory.
	if name != "" || statement.footprint > smallFootprint {
		if err := set.charge(name, statement); err != nil {
			return err
		}
	}
	if name != "" {
		statement.named = time.Now()
	}
	set.byName[name] = statement
	return nil
}

func (set *statementSet) charge(name string, statement *Statement) error {
	if statement.footprint > smallFootprint || !set.memory.fitsPlan(statement.footprint) {
		statement.evict()
	}
	statement.charged = statementBytes + len(name) + len(statement.query.text) +
		len(statement.Parameters)*int(unsafe.Sizeof(datum.Type{})) + len(statement.Columns)*int(unsafe.Sizeof(plan.Column{})) +
		len(statement.origins)*int(unsafe.Sizeof(plan.Origin{}))
	if !statement.evicted {
		statement.charged += int(statement.footprint)
	}
	return set.memory.charge(statement.charged, "a prepared statement")
}

func (set *statementSet) get(name string) (*Statement, error) {
	if statement := set.byName[name]; statement != nil {
		return statement, nil
	}
	return nil, pgerr.New(pgerr.InvalidStatementName, "prepared statement %q does not exist", name)
}

func (set *statementSet) close(name string) {
	if statement := set.byName[name]; statement != nil {
		set.memory.Shrink(statement.charged)
		delete(set.byName, name)
	}
}

func (set *statementSet) closeAll() {
	for name := range set.byName {
		set.close(name)
	}
}

// Prepared implements system.Session.
func (v *variables) Prepared() (list []system.Prepared) {
	byName := v.session.statements.byName
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		if name == "" {
			continue
		}
		s := byName[name]
		p := system.Prepared{Name: name, Statement: s.Text(), At: s.named, Parameters: s.Parameters, FromSQL: s.fromSQL}
		for _, column := range s.Columns {
			p.Results = append(p.Results, column.Type)
		}
		list = append(list, p)
	}
	return list
}
