package sql

import (
	"context"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/catalog"
	"ledgerline/internal/change"
	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
)

const (
	// submitGrace is how long a job may take to be recorded once its statement
	// is cancelled. Giving up at once could leave a job whose id nobody knows.
	submitGrace = 5 * time.Second
	// rollbackPatience is how long a cancelled statement waits for its job to be undone.
	rollbackPatience = time.Minute
)

// A schemaChange is a DDL statement that has been checked, as jobs to be run in turn.
type schemaChange struct {
	command string
	jobs    []func(context.Context) (change.JobID, error)
	skipOn  pgerr.Code // the error that IF EXISTS or IF NOT EXISTS makes a notice of
}

var jobColumns = []Column{{Name: "job_id", Type: datum.Int8.Type()}}

func isDetachable(tree *pg.Node) bool {
	return tree.GetIndexStmt() != nil || tree.GetDropStmt().GetRemoveType() == pg.ObjectType_OBJECT_INDEX
}

// changeSchema runs DDL. A job cannot be part of a transaction, so what the
// block has done is committed first: but not for a statement that is plainly wrong.
func (s *Session) changeSchema(ctx context.Context, p *Portal) (command string, err error) {
	schema, err := s.schema(ctx)
	if err != nil {
		return "", err
	}
	c, err := (&changePlanner{s, s.engine.Jobs, schema, p.target.query.text}).plan(p.target.query.tree)
	switch {
	case err != nil:
		return "", err
	case s.block.readOnly:
		return "", readOnlyError(c.command)
	case s.block.kind == explicit || s.block.txn != nil:
		s.noticef("%s is not transactional: the transaction so far is committed first, and ROLLBACK will undo neither", c.command)
	}
	if err := s.commitEarly(ctx, p); err != nil {
		return "", err
	}
	changed := false
	for i, submit := range c.jobs {
		switch err := s.runJob(ctx, p, submit); {
		case err == nil:
			changed = true
		case pgerr.Is(err, c.skipOn):
			s.notice(pgerr.New(c.skipOn, "%v, skipping", err))
		case changed: // its own code would say that nothing was done
			return "", pgerr.New(pgerr.CompletionUnknown, "%s stopped after %d of its %d objects: %v", c.command, i, len(c.jobs), err)
		default:
			return "", err
		}
	}
	if p.Statement.Columns != nil {
		err = s.announce(p)
	}
	return c.command, err
}

func (s *Session) runJob(ctx context.Context, p *Portal, submit func(context.Context) (change.JobID, error)) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	patient, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { time.AfterFunc(submitGrace, func() { cancel(context.Cause(ctx)) }) })()
	id, err := submit(patient)
	if err != nil {
		return err
	}
	detach := s.settings.Detach && isDetachable(p.target.query.tree)
	if !detach || ctx.Err() != nil {
		if err := s.awaitJob(ctx, id); err != nil {
			return err
		}
	}
	// The setting may have changed since the client was told whether a row is coming.
	if p.Statement.Columns != nil {
		return s.sendRow(p, []datum.Datum{datum.NewInt(int64(id))})
	}
	if detach {
		s.noticef("job %d has started", id)
	}
	return nil
}

// awaitJob returns a job's outcome. A cancel request or a timeout rolls the job
// back; whatever else ends the wait, such as a lost connection, leaves it running.
func (s *Session) awaitJob(ctx context.Context, id change.JobID) error {
	jobs := s.engine.Jobs
	err := jobs.Wait(ctx, id)
	cause := context.Cause(ctx)
	if err == nil || !pgerr.Is(cause, pgerr.QueryCanceled) {
		return err
	}
	undoing, cancel := context.WithTimeout(context.WithoutCancel(ctx), rollbackPatience)
	defer cancel()
	return jobs.Abandon(undoing, id, pgerr.From(cause))
}

// A changePlanner checks a DDL statement against a schema.
type changePlanner struct {
	session *Session
	jobs    *change.Jobs
	schema  *catalog.Schema
	text    string
}

func (c *changePlanner) options() plan.Options { return c.session.settings.Planner }

func (c *changePlanner) plan(tree *pg.Node) (schemaChange, error) {
	switch statement := tree.Node.(type) {
	case *pg.Node_CreateStmt:
		return c.createTable(statement.CreateStmt)
	case *pg.Node_IndexStmt:
		return c.createIndex(statement.IndexStmt)
	case *pg.Node_DropStmt:
		return c.drop(statement.DropStmt)
	case *pg.Node_TruncateStmt:
		return c.truncate(statement.TruncateStmt)
	case *pg.Node_AlterTableStmt:
		if statement.AlterTableStmt.Objtype == pg.ObjectType_OBJECT_INDEX {
			return c.alterIndex(statement.AlterTableStmt)
		}
	}
	return schemaChange{}, plan.Unsupported(tree)
}

func newChange(command string, skip bool, on pgerr.Code) schemaChange {
	if !skip {
		on = ""
	}
	return schemaChange{command: command, skipOn: on}
}

func (sc *schemaChange) add(job func(context.Context) (change.JobID, error)) {
	sc.jobs = append(sc.jobs, job)
}

func (c *changePlanner) createTable(statement *pg.CreateStmt) (schemaChange, error) {
	sc := newChange("CREATE TABLE", statement.IfNotExists, pgerr.DuplicateTable)
	t, primaryKey, err := ddl.Table(statement, c.options().Zone)
	if err == nil && !c.options().Public(statement.Relation) {
		err = pgerr.New(pgerr.InvalidSchemaName, `tables can be created only in the schema "public"`)
	}
	sc.add(func(ctx context.Context) (change.JobID, error) { return c.jobs.CreateTable(ctx, c.text, t, primaryKey) })
	return sc, err
}

func (c *changePlanner) createIndex(statement *pg.IndexStmt) (schemaChange, error) {
	sc := newChange("CREATE INDEX", statement.IfNotExists, pgerr.DuplicateTable)
	t, err := c.options().Table(c.schema, statement.Relation)
	if err != nil {
		return sc, err
	}
	index, err := ddl.Index(statement, t, c.options().Zone)
	sc.add(func(ctx context.Context) (change.JobID, error) {
		return c.jobs.CreateIndex(ctx, c.text, t.ID, index, c.session.notice)
	})
	return sc, err
}

// addNamed adds a job on an object that is given by name. A missing object is
// found now, so that a statement about several does not stop half way.
func (c *changePlanner) addNamed(sc *schemaChange, kind string, name *pg.RangeVar, job func(context.Context) (change.JobID, error)) error {
	if _, index := c.schema.Index(name.Relname); c.options().Public(name) && (index != nil || c.schema.Table(name.Relname) != nil) {
		sc.add(job)
		return nil
	}
	missing := pgerr.New(missingCodes[kind], "%s %q does not exist", kind, name.Relname)
	if sc.skipOn == "" {
		return missing
	}
	sc.add(func(context.Context) (change.JobID, error) { return 0, missing })
	return nil
}

var missingCodes = map[string]pgerr.Code{"table": pgerr.UndefinedTable, "index": pgerr.UndefinedObject}

// drop needs no word on CASCADE: nothing depends on a table but its indexes.
func (c *changePlanner) drop(statement *pg.DropStmt) (schemaChange, error) {
	object := strings.ReplaceAll(strings.TrimPrefix(statement.RemoveType.String(), "OBJECT_"), "_", " ")
	kind, drop, check := strings.ToLower(object), c.jobs.DropTable, change.CheckDropTable
	sc := newChange("DROP "+object, statement.MissingOk, missingCodes[kind])
	if kind == "index" {
		drop, check = c.jobs.DropIndex, change.CheckDropIndex
	} else if kind != "table" {
		return sc, pgerr.Unsupported("%s", sc.command)
	}
	seen := map[string]bool{}
	for _, item := range statement.Objects {
		parts := append([]string{"", ""}, syntax.Names(item.GetList().Items)...)
		name := &pg.RangeVar{Catalogname: parts[len(parts)-3], Schemaname: parts[len(parts)-2], Relname: parts[len(parts)-1]}
		if seen[name.Relname] {
			continue
		}
		seen[name.Relname] = true
		job := func(ctx context.Context) (change.JobID, error) { return drop(ctx, c.text, name.Relname) }
		if err := c.addNamed(&sc, kind, name, job); err != nil {
			return sc, err
		}
		if err := check(c.schema, name.Relname); err != nil && c.options().Public(name) && !pgerr.Is(err, sc.skipOn) {
			return sc, err
		}
	}
	return sc, nil
}

func (c *changePlanner) truncate(statement *pg.TruncateStmt) (schemaChange, error) {
	sc := schemaChange{command: "TRUNCATE TABLE"}
	for _, item := range statement.Relations {
		t, err := c.options().Table(c.schema, item.GetRangeVar())
		if err == nil { // now, so that a statement about several does not stop half way
			err = change.CheckTruncateTable(c.schema, t.Name)
		}
		if err != nil {
			return sc, err
		}
		sc.add(func(ctx context.Context) (change.JobID, error) {
			return c.jobs.TruncateTable(ctx, c.text, t.Name, statement.RestartSeqs)
		})
	}
	return sc, nil
}

func (c *changePlanner) alterIndex(statement *pg.AlterTableStmt) (schemaChange, error) {
	sc := newChange("ALTER INDEX", statement.MissingOk, pgerr.UndefinedObject)
	visible, err := ddl.Visibility(statement)
	if err != nil {
		return sc, err
	}
	err = c.addNamed(&sc, "index", statement.Relation, func(ctx context.Context) (change.JobID, error) {
		return c.jobs.SetVisible(ctx, c.text, statement.Relation.Relname, visible)
	})
	return sc, err
}
