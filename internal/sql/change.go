package sql

import (
	"context"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/system"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

var jobColumns = []plan.Column{{Name: "job_id", Type: datum.Int8.Type()}}

func isDetachable(tree *pg.Node) bool {
	return tree.GetIndexStmt() != nil || tree.GetReindexStmt() != nil || tree.GetAlterTableStmt().GetObjtype() == pg.ObjectType_OBJECT_TABLE || tree.GetDropStmt().GetRemoveType() == pg.ObjectType_OBJECT_INDEX
}

// jobs returns the node's jobs, as the session's user may use them.
func (s *Session) jobs() *change.Jobs {
	jobs := s.engine.Jobs.WithLockTimeout(s.settings.LockTimeout)
	if s.restrictedBy != nil {
		return jobs.Restricted()
	}
	return jobs
}

func (s *Session) detaches(tree *pg.Node) bool { return s.settings.Detach && isDetachable(tree) }

// jobsFor is jobs for one statement.
func (s *Session) jobsFor(tree *pg.Node) *change.Jobs {
	if s.detaches(tree) {
		return s.jobs().Detached()
	}
	return s.jobs()
}

// changeSchema runs DDL as jobs of its own. A job cannot be part of a transaction, so the block's
// work is committed first. The statement is checked before that, so that a mistake commits nothing.
// alter submits it, if it is an ALTER TABLE.
func (s *Session) changeSchema(ctx context.Context, p *Portal, alter *privateStatement) (command string, err error) {
	q := p.target.query
	schema, err := s.planner.schema(ctx)
	if err != nil {
		return "", err
	}
	c := changePlanner{
		schemaChange: schemaChange{jobs: s.jobsFor(q.tree), notices: s.notices, detach: s.detaches(q.tree)},
		options:      s.settings.Planner, schema: schema, text: q.text, env: s.planner.newEnv(ctx), user: s.variables.user,
		cluster: s.engine.Cluster, system: s.engine.system,
	}
	if alter != nil {
		c.alter = alter.alterByJob
		if alter.copied != 0 {
			c.decide = alter.confirmUnchanged
		}
	}
	c.confirmSkip = func(ctx context.Context) error { return s.confirmSkip(ctx, q.tree) }
	defer c.env.Memory.Close()
	if err := c.plan(q.tree); err != nil {
		return "", err
	}
	if err := s.block.checkWritable(c.command); err != nil {
		return "", err
	}
	// A commit would end the block's snapshot, and a later read at that snapshot would miss what it had committed.
	keepsSnapshot := s.block.txn != nil && s.block.txn.KeepsSnapshot()
	if keepsSnapshot && !s.block.txn.HasOnlyRead() {
		return "", pgerr.New(pgerr.ActiveTransaction, "this %s cannot run inside a %s transaction that has written or locked anything", c.command, strings.ToUpper(s.block.isolation)).
			WithHint("Commit first, or use READ COMMITTED.")
	}
	if s.block.kind == explicit || s.block.txn != nil {
		s.notices.warn(pgerr.New(pgerr.Warning, "%s is not transactional: the transaction so far is committed first, and ROLLBACK will undo neither", c.command))
	}
	if slices.ContainsFunc(c.discarded, s.block.mayHaveCopied) {
		return "", errJobDiscards(c.command).WithHint("Finish the upgrade, or stop the writers and commit first.")
	}
	s.block.added.NoteDetached(schema.Published())
	if !keepsSnapshot {
		if err := s.block.commitEarly(ctx, p, c.command); err != nil {
			return "", s.block.forbidRetry(err)
		}
	}
	mayAdd := alter != nil && !alter.alone
	var began base.Timestamp
	if mayAdd {
		if began, err = s.block.added.Keep(s.engine.Tables); err != nil {
			return "", err
		}
	}
	changed, err := c.run(ctx, func(id change.JobID) error {
		// ledgerline.detach may have changed since the client was told whether to expect a row.
		if p.Statement.Columns != nil {
			return p.sendRow(s.client, []datum.Datum{datum.NewInt(int64(id))})
		}
		if c.detach {
			s.notices.notice(pgerr.New(pgerr.SuccessfulCompletion, "job %d has started", id))
		}
		return nil
	})
	if s.block.txn != nil {
		fault.Reach("sql.job-ended")
		s.block.txn.Checkpoint(ctx, alter.submitted())
	}
	s.block.added.Checkpoint(ctx, s.engine.Tables, alter.submitted())
	// An unknown outcome is noted only in an explicit block. An implicit one ends with this error, which says as much.
	if changed && err == nil || s.block.kind == explicit && pgerr.Is(err, pgerr.CompletionUnknown) {
		s.block.noteCommitted(q.text, err)
	}
	if a := alter.submitted(); a != nil && mayAdd && err == nil && c.detach {
		s.block.added.AfterDetach(alter.schema, a, began)
	} else if a != nil && mayAdd && err == nil {
		err = s.block.added.AfterJob(ctx, s.engine.Tables, alter.schema, a, began)
	}
	if a := alter.submitted(); a != nil && a.Copies() && err == nil && !alter.alone && !c.detach {
		err = s.block.transaction(false).NoteCopy(ctx, a)
	}
	if err == nil && p.Statement.Columns != nil {
		err = p.sendHeader(s.client)
	}
	return c.command, s.block.forbidRetry(err)
}

// A changePlanner checks a DDL statement against a schema, and fills in its schemaChange.
type changePlanner struct {
	schemaChange
	options plan.Options
	schema  *catalog.Schema
	text    string
	env     *expr.Env
	user    access.User
	cluster system.Cluster
	system  *plan.System
	alter   submitFunc

	roleChanges []catalog.RoleChange // those of its jobs
	discarded   []catalog.TableID    // the tables that it drops or truncates
}

func (c *changePlanner) plan(tree *pg.Node) error {
	switch statement := tree.Node.(type) {
	case *pg.Node_CreateStmt:
		return c.createTable(statement.CreateStmt)
	case *pg.Node_IndexStmt:
		return c.createIndex(statement.IndexStmt)
	case *pg.Node_ReindexStmt:
		return c.reindex(statement.ReindexStmt)
	case *pg.Node_DropStmt:
		return c.drop(statement.DropStmt)
	case *pg.Node_TruncateStmt:
		return c.truncate(statement.TruncateStmt)
	case *pg.Node_CreateRoleStmt:
		roleChange, err := access.CreateRole(statement.CreateRoleStmt)
		return c.defineRole("CREATE ROLE", roleChange, err)
	case *pg.Node_AlterRoleStmt:
		roleChange, err := access.AlterRole(statement.AlterRoleStmt, c.user)
		return c.defineRole("ALTER ROLE", roleChange, err)
	case *pg.Node_DropRoleStmt:
		return c.dropRoles(statement.DropRoleStmt)
	case *pg.Node_GrantStmt:
		return c.grant(statement.GrantStmt)
	case *pg.Node_AlterTableStmt:
		if statement.AlterTableStmt.Objtype == pg.ObjectType_OBJECT_INDEX {
			return c.alterIndex(statement.AlterTableStmt)
		}
		if c.alter != nil {
			c.command, c.resubmits = "ALTER TABLE", true
			c.add(c.alter)
			return nil
		}
	}
	return plan.Unsupported(tree)
}

// setCommand names the statement. If it has IF EXISTS or IF NOT EXISTS, the given error is skipped.
func (c *changePlanner) setCommand(command string, conditional bool, skipOn pgerr.Code) {
	c.command = command
	if conditional {
		c.skipOn = skipOn
	}
}

func (c *changePlanner) add(submit submitFunc) { c.submits = append(c.submits, submit) }

func (c *changePlanner) createTable(statement *pg.CreateStmt) error {
	c.setCommand("CREATE TABLE", statement.IfNotExists, pgerr.DuplicateTable)
	t, primaryKey, err := (&ddl.Context{Edit: c.schema.Edit(), Env: c.env, Options: c.options}).Table(statement)
	if err == nil && !c.options.Public(statement.Relation) {
		err = ddl.ErrNotPublic
	}
	c.add(func(ctx context.Context) (change.JobID, error) { return c.jobs.CreateTable(ctx, c.text, t, primaryKey) })
	return err
}

func (c *changePlanner) createIndex(statement *pg.IndexStmt) error {
	c.setCommand("CREATE INDEX", statement.IfNotExists, pgerr.DuplicateTable)
	t, err := c.options.Table(c.schema, statement.Relation)
	if err != nil {
		return err
	}
	index, err := ddl.Index(statement, t, ddl.NewBinder(c.env, c.options, c.schema))
	c.add(func(ctx context.Context) (change.JobID, error) {
		return c.jobs.CreateIndex(ctx, c.text, t.ID, index, c.notices.notice)
	})
	return err
}

// reindex ignores CONCURRENTLY, since it is always online. Of a table it rebuilds the secondary indexes, one after another.
func (c *changePlanner) reindex(statement *pg.ReindexStmt) error {
	c.command = "REINDEX"
	for _, item := range statement.Params {
		if option := item.GetDefElem().Defname; option != "concurrently" && option != "verbose" {
			return pgerr.Unsupported("the option %s of REINDEX", option)
		}
	}
	var names []string
	switch name := statement.Relation; {
	case name == nil:
		return pgerr.Unsupported("REINDEX of a schema or a database")
	case statement.Kind == pg.ReindexObjectType_REINDEX_OBJECT_INDEX && c.options.Public(name):
		names = []string{name.Relname}
	default:
		t, err := c.options.Table(c.schema, name)
		if err != nil {
			return err
		}
		if t.Alteration != nil { // whose hidden indexes no statement can name
			return c.schema.CheckIdle(t)
		}
		for _, index := range t.Indexes[1:] {
			if index.Hidden { // its name may be that of another index
				return catalog.InUse("cannot reindex %q because it is being altered", t.Name)
			}
			names = append(names, index.Name)
		}
	}
	for _, name := range names {
		if err := change.CheckReindex(c.schema, name); err != nil {
			return err
		}
		c.add(func(ctx context.Context) (change.JobID, error) {
			return c.jobs.Reindex(ctx, c.text, name, c.notices.notice)
		})
	}
	return nil
}

// warnIfInUse warns of the drop of an index that has been read in the last few minutes. If that cannot be learned quickly, it is silent.
func (c *changePlanner) warnIfInUse(ctx context.Context, index *catalog.Index) {
	const recently, timeout = 10 * time.Minute, time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if ago, read := c.cluster.LastRead(ctx, index); read && ago < recently {
		c.notices.warn(pgerr.New(pgerr.Warning, "index %q was read %s ago", index.Name, ago.Round(time.Second)).
			WithDetail("The queries that read it may become slow, and building it again takes time.").
			WithHint("Next time, hide it first: ALTER INDEX %s SET (visible = false) can be undone at once.", expr.QuoteIdentifier(index.Name)))
	}
}

// addNamed adds a job on an object that is given by name. A missing object is
// reported now, so that a statement about several objects does not stop half way.
func (c *changePlanner) addNamed(kind string, name *pg.RangeVar, submit submitFunc) error {
	if _, index := c.schema.Index(name.Relname); c.options.Public(name) && (index != nil || c.schema.Table(name.Relname) != nil) {
		c.add(submit)
		return nil
	}
	missing := pgerr.New(missingCodes[kind], "%s %q does not exist", kind, name.Relname)
	if c.skipOn == "" {
		return missing
	}
	c.add(func(context.Context) (change.JobID, error) { return 0, missing })
	return nil
}

var missingCodes = map[string]pgerr.Code{"table": pgerr.UndefinedTable, "index": pgerr.UndefinedObject}

// drop ignores CASCADE and RESTRICT, since nothing depends on a table except its indexes.
func (c *changePlanner) drop(statement *pg.DropStmt) error {
	object := strings.ReplaceAll(strings.TrimPrefix(statement.RemoveType.String(), "OBJECT_"), "_", " ")
	kind, drop, check := strings.ToLower(object), c.jobs.DropTable, change.CheckDropTable
	c.setCommand("DROP "+object, statement.MissingOk, missingCodes[kind])
	if kind == "index" {
		drop, check = c.jobs.DropIndex, change.CheckDropIndex
	} else if kind != "table" {
		return pgerr.Unsupported("%s", c.command)
	}
	seen := map[string]bool{}
	for _, item := range statement.Objects {
		name := ddl.RelationName(item)
		if seen[name.Relname] {
			continue
		}
		seen[name.Relname] = true
		if t := c.schema.Table(name.Relname); t != nil {
			c.discarded = append(c.discarded, t.ID)
		}
		submit := func(ctx context.Context) (change.JobID, error) {
			if _, index := c.schema.Index(name.Relname); index != nil && !index.Invisible {
				c.warnIfInUse(ctx, index)
			}
			return drop(ctx, c.text, name.Relname)
		}
		if err := c.addNamed(kind, name, submit); err != nil {
			return err
		}
		if err := check(c.schema, name.Relname); err != nil && c.options.Public(name) && !pgerr.Is(err, c.skipOn) {
			return err
		}
		if kind == "index" && c.options.Public(name) {
			views := &ddl.Context{Edit: c.schema.Edit(), Env: c.env, Options: c.options, System: c.system}
			if err := views.CheckUnnamed(name.Relname); err != nil {
				return err
			}
		}
	}
	return nil
}

// truncate checks every table now, so that a statement about several does not stop half way.
func (c *changePlanner) truncate(statement *pg.TruncateStmt) error {
	c.command = "TRUNCATE TABLE"
	for _, item := range statement.Relations {
		t, err := c.options.Table(c.schema, item.GetRangeVar())
		if err == nil {
			err = change.CheckTruncateTable(c.schema, t.Name)
		}
		if err != nil {
			return err
		}
		c.discarded = append(c.discarded, t.ID)
		c.add(func(ctx context.Context) (change.JobID, error) {
			return c.jobs.TruncateTable(ctx, c.text, t.Name, statement.RestartSeqs)
		})
	}
	return nil
}

func (c *changePlanner) alterIndex(statement *pg.AlterTableStmt) error {
	c.setCommand("ALTER INDEX", statement.MissingOk, pgerr.UndefinedObject)
	visible, err := ddl.Visibility(statement)
	if err != nil {
		return err
	}
	return c.addNamed("index", statement.Relation, func(ctx context.Context) (change.JobID, error) {
		return c.jobs.SetVisible(ctx, c.text, statement.Relation.Relname, visible)
	})
}
