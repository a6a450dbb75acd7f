// Package sql is the gateway's SQL layer. It runs the statements of client
// sessions, with PostgreSQL's rules for transaction blocks, prepared statements
// and portals.
//
// A node parses a statement's text once, and plans it once for each schema
// version. Each execution takes a schema and an MVCC read timestamp from package
// table, checks that its plan is valid for both, and pulls rows from package exec.
// DDL edits the transaction's private schema (private.go), unless it needs an F1 job of its own.
//
// A Session drives each statement (run.go). One test keeps the rare cases off that path (plain.go), and
// one table says why a statement runs again (restart.go). The Session's parts own the state:
//
//	txnBlock      the transaction block and its savepoints (block.go)
//	variables     SET, SHOW, and what system functions see of the session (variables.go)
//	statementSet  the prepared statements (prepared.go)
//	portalSet     the portals (portal.go)
//	planner       the choice between a cached plan and a new one (planner.go)
//
// The node's sessions share a planCache (plancache.go). A copyLoader (copy.go)
// or a schemaChange (job.go) lasts for one statement.
//
// Invariants:
//
//  1. Every statement runs in a transaction block: the client's, or an implicit
//     one that ends with the query or at Sync.
//  2. An error fails the block. A failed block commits nothing, unless the client
//     first rolls back to a savepoint.
//  3. An autocommit statement is retried after a conflict, and a write sends the
//     client nothing until it can no longer be retried.
//  4. A plan runs only under the schema version that it was made for, and never
//     reads an index that became readable after the statement's snapshot.
//  5. Closing a session's statements and portals returns all the memory that was
//     charged for them.
//  6. A statement is planned, and run, only after package access has allowed it under
//     the schema version that it is planned or run with (role.go).
package sql

import (
	"context"
	"strconv"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/latency"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/exec"
	"ledgerline/internal/sql/notify"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/settings"
	"ledgerline/internal/sql/system"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
)

// Config lists an Engine's dependencies and memory limits.
type Config struct {
	system.Cluster
	Notifications *notify.Hub
	Tables        *table.DB
	Sequences     *catalog.Sequences
	Settings      *settings.Values // with which sessions begin; nil for the defaults

	StatementBytes int64        // for the parse trees and plans of large statements
	SessionBytes   int64        // for the prepared statements and portals of all sessions
	SchemaBytes    int64        // for the versions of the catalog that open transactions keep: see schemaMemory
	Work           *quota.Quota // for expressions, sorts and groups
	SpillDir       string       // where sorts and groups spill when Work is exhausted
}

// An Engine holds what the sessions of a node share.
type Engine struct {
	Config
	ReadLatency, WriteLatency latency.History

	temporaries   temporaries
	started       time.Time
	system        *plan.System
	rules         access.Rules
	workspace     *exec.Workspace
	plans         *planCache
	retryTurn     retryTurn
	programs      programCache
	largeQuota    *quota.Quota // see largeReservation
	preparedQuota *quota.Quota // see preparedMemory
	schemaMemory  *schemaMemory
}

// New returns an Engine. It has no goroutines of its own.
func New(config Config) *Engine {
	views, rules := config.Cluster.System(config.Sequences)
	e := &Engine{
		Config:        config,
		temporaries:   temporaries{ended: make(chan struct{}, 1)},
		started:       time.Now(),
		system:        views,
		rules:         rules,
		retryTurn:     make(retryTurn, 1),
		workspace:     exec.NewWorkspace(config.Work, config.SpillDir),
		plans:         newPlanCache(config.StatementBytes / 2),
		largeQuota:    quota.New(config.StatementBytes),
		preparedQuota: quota.New(config.SessionBytes),
		schemaMemory:  newSchemaMemory(config.SchemaBytes),
	}
	if config.Jobs != nil {
		config.Jobs.ServeBatches(e.runTurn)
	}
	return e
}

// A Client receives a session's results. Slices passed to it are valid only
// during the call. An error from it ends the statement.
type Client interface {
	Notice(severity string, notice *pgerr.Error)
	ParameterStatus(name, value string)
	Columns(columns []plan.Column, origins []plan.Origin) error // called only in the simple protocol
	Row(row []datum.Datum) error
	Complete(tag Tag) error // called after the commit, if the statement ends a transaction
	Empty() error           // the query held no statement
	CopyIn(ctx context.Context, c *plan.Copy) (CopyReader, error)
	CopyOut(c *plan.Copy) (CopyWriter, error)
	Terminate(cause *pgerr.Error) // ends the connection; any goroutine may call it
}

// A Tag is a command tag, such as UPDATE 3, which says what a statement did.
type Tag struct {
	Command string
	Rows    int64
	Counted bool // Rows is part of the tag
}

func tagOf(p *plan.Plan, rows int64) Tag {
	return Tag{Command: p.Command, Rows: rows, Counted: p.Command != "EXPLAIN" && p.Command != "CALL"}
}

// Append appends the tag as PostgreSQL writes it.
func (t Tag) Append(b []byte) []byte {
	b = append(b, t.Command...)
	if t.Counted {
		b = strconv.AppendInt(append(b, ' '), t.Rows, 10)
	}
	return b
}
