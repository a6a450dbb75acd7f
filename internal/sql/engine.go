// Package sql runs the statements of client sessions.
//
// A statement's text is parsed once per node (cache.go) and planned once per
// schema version (package plan). Each execution takes a schema and a timestamp
// from package table, checks that its plan is still good for both, and pulls
// rows from package exec (run.go). Schema changes become jobs (change.go).
//
// Invariants:
//
//  1. Every statement runs in a transaction block: the client's, or an implicit
//     one that ends with the query or at Sync.
//  2. An error fails the block. Nothing more is written in it unless the client
//     rolls back to a savepoint.
//  3. A statement that is a transaction by itself is run again after a conflict,
//     and a write shows the client nothing until it can no longer be run again.
//  4. A plan never outlives its schema version, and never reads an index that
//     became readable after the statement's snapshot.
package sql

import (
	"strconv"

	"ledgerline/internal/admission"
	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/exec"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/system"
	"ledgerline/internal/table"
)

// Config lists what an Engine stands on.
type Config struct {
	system.Cluster
	Tables    *table.DB
	Sequences *catalog.Sequences

	StatementBytes int64  // for the trees and plans of large statements
	WorkBytes      int64  // for the sorts and groups of all statements together
	SpillDir       string // where those go that need more
}

// An Engine is what the sessions of a node share.
type Engine struct {
	Config
	system    *plan.System
	workspace *exec.Workspace
	room      *admission.Room

	queries, largeQueries cache
}

// New returns an Engine. It has no goroutines of its own.
func New(config Config) *Engine {
	return &Engine{
		Config:    config,
		system:    config.Cluster.System(config.Sequences),
		workspace: exec.NewWorkspace(config.WorkBytes, config.SpillDir),
		room:      admission.NewRoom("statement", config.StatementBytes),

		queries:      cache{capacity: maxCachedText, heaviest: maxCachedQuery},
		largeQueries: cache{capacity: config.StatementBytes / 2, heaviest: config.StatementBytes / 2},
	}
}

// A Client is the other end of a session. Slices passed to it are good only
// during the call. An error from it ends the statement.
type Client interface {
	Notice(severity string, notice *pgerr.Error)
	ParameterStatus(name, value string)
	Columns(columns []Column) error // only in the simple protocol
	Row(row []datum.Datum) error
	Complete(tag Tag) error // after the commit, if the statement ends a transaction
	Empty() error           // there was no statement
	CopyIn(c *Copy) (CopyReader, error)
	CopyOut(c *Copy) (CopyWriter, error)
}

// A Column of a result.
type Column = plan.Column

// A Tag says what a statement did.
type Tag struct {
	Command string
	Rows    int64
	Counted bool // Rows is part of the tag
}

// Append appends the tag as PostgreSQL writes it.
func (t Tag) Append(b []byte) []byte {
	if b = append(b, t.Command...); t.Counted {
		b = strconv.AppendInt(append(b, ' '), t.Rows, 10)
	}
	return b
}
