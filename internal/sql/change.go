package sql

import (
	"cmp"
	"context"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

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
	jobs := s.engine.Jobs.WithLockTimeout(s.settings.LockTimeout).Fenced(s.block.advisory.Fence)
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

// changeSchema runs DDL as jobs of its own. alone says that the statement is its whole transaction. Otherwise it is
// detached, and its jobs begin with the commit. alter submits it, if it is an ALTER TABLE.
func (s *Session) changeSchema(ctx context.Context, p *Portal, alone bool, alter submitFunc) (command string, err error) {
	q := p.target.query
	schema, err := s.planner.schema(ctx)
	if err == nil {
		err = s.authorize(q, schema)
	}
	if err != nil {
		return "", err
	}
	c := changePlanner{
		schemaChange: schemaChange{jobs: s.jobsFor(q.tree), notices: s.notices, detach: s.detaches(q.tree)},
		options:      s.settings.Planner, schema: schema, text: q.text, env: s.planner.newEnv(ctx), user: s.variables.user,
		cluster: s.engine.Cluster, system: s.engine.system, alter: alter,
	}
	c.confirmSkip = func(ctx context.Context) error { return s.confirmSkip(ctx, q.tree) }
	defer c.env.Memory.Close()
	if err := c.plan(q.tree); err != nil {
		return "", err
	}
	if err := s.block.checkWritable(c.command); err != nil {
		return "", err
	}
	report := func(id change.JobID) error {
		// ledgerline.detach may have changed since the client was told whether to expect a row.
		if p.Statement.Columns != nil {
			return p.sendRow(s.client, []datum.Datum{datum.NewInt(int64(id))})
		}
		if c.detach {
			s.notices.notice(pgerr.New(pgerr.SuccessfulCompletion, "job %d has started", id))
		}
		return nil
	}
	if alone {
		err = c.run(ctx, report)
	} else {
		err = s.block.postpone(ctx, c.schemaChange, report)
	}
	if err == nil && p.Statement.Columns != nil {
		err = p.sendHeader(s.client)
	}
	return c.command, err
}

var errDetachedInBlock = pgerr.New(pgerr.ActiveTransaction, "a bulk job, a job with ledgerline.detach, or a change to a publication, cannot share a transaction with other changes").
	WithHint("Run it in a transaction of its own. Other DDL can share one with ledgerline.detach off.")

// postpone has the block's commit begin the detached jobs of a statement. It reports the ids that they will have.
func (b *txnBlock) postpone(ctx context.Context, c schemaChange, report func(change.JobID) error) error {
	for _, submit := range c.submits {
		one := c
		jobs, id, err := c.jobs.Numbered(ctx)
		if err == nil {
			err = report(id)
		}
		if err != nil {
			return err
		}
		one.jobs, one.submits = jobs, []submitFunc{submit}
		b.detached = append(b.detached, func(ctx context.Context) error { return one.run(ctx, func(change.JobID) error { return nil }) })
	}
	return nil
}

// beginDetached follows the commit of a block that has changed nothing else.
func (b *txnBlock) beginDetached(ctx context.Context) error {
	for i, begin := range b.detached {
		if err := begin(ctx); err != nil && i > 0 { // the error's own code would tell the client that nothing was done
			return pgerr.New(pgerr.CompletionUnknown, "only %d of the %d detached jobs have begun: %v", i, len(b.detached), err)
		} else if err != nil {
			return err
		}
	}
	return nil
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
}

func (c *changePlanner) plan(tree *pg.Node) error {
	switch statement := tree.Node.(type) {
	case *pg.Node_IndexStmt:
		return c.createIndex(statement.IndexStmt)
	case *pg.Node_ReindexStmt:
		return c.reindex(statement.ReindexStmt)
	case *pg.Node_DropStmt:
		return c.dropIndexes(statement.DropStmt)
	case *pg.Node_CreateRoleStmt:
		roleChange, err := access.CreateRole(statement.CreateRoleStmt)
		joins, missing := access.InRoles(statement.CreateRoleStmt, c.user, c.schema)
		return c.defineRole("CREATE ROLE", cmp.Or(err, missing), slices.Insert(joins, 0, roleChange)...)
	case *pg.Node_GrantRoleStmt:
		changes, err := access.GrantRole(statement.GrantRoleStmt, c.user, c.schema)
		return c.changeRoles(grantCommands[statement.GrantRoleStmt.IsGrant]+" ROLE", err, changes...)
	case *pg.Node_AlterDefaultPrivilegesStmt:
		changes, err := access.AlterDefaults(statement.AlterDefaultPrivilegesStmt, c.user, c.schema, c.options, c.cluster.Plane.Version())
		return c.changeRoles("ALTER DEFAULT PRIVILEGES", err, changes...)
	case *pg.Node_AlterRoleSetStmt:
		s := statement.AlterRoleSetStmt
		return c.alterSetting("ALTER ROLE", s.Role, s.Database, s.Setstmt)
	case *pg.Node_AlterDatabaseSetStmt:
		return c.alterSetting("ALTER DATABASE", nil, statement.AlterDatabaseSetStmt.Dbname, statement.AlterDatabaseSetStmt.Setstmt)
	case *pg.Node_AlterRoleStmt:
		roleChange, err := access.AlterRole(statement.AlterRoleStmt, c.user)
		return c.defineRole("ALTER ROLE", err, roleChange)
	case *pg.Node_DropRoleStmt:
		return c.dropRoles(statement.DropRoleStmt)
	case *pg.Node_GrantStmt:
		changes, err := access.Grant(statement.GrantStmt, c.user, c.schema, c.options, c.cluster.Plane.Version())
		return c.changeRoles(grantCommands[statement.GrantStmt.IsGrant], err, changes...)
	case *pg.Node_AlterTableStmt:
		if statement.AlterTableStmt.Objtype == pg.ObjectType_OBJECT_INDEX {
			return c.alterIndex(statement.AlterTableStmt)
		}
		if c.alter != nil {
			c.command = "ALTER TABLE"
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

func (c *changePlanner) createIndex(statement *pg.IndexStmt) error {
	c.setCommand("CREATE INDEX", statement.IfNotExists, pgerr.DuplicateTable)
	t, err := c.options.Table(c.schema, statement.Relation)
	if err != nil {
		return err
	}
	index, err := ddl.Index(statement, t, ddl.NewBinder(c.env, c.options, c.schema))
	if err == nil {
		err = c.schema.CheckCalls(c.user.Role(c.schema), index.Calls())
	}
	c.add(func(ctx context.Context, jobs *change.Jobs) (change.JobID, error) {
		ddl.NoteMethod(statement, c.notices.notice)
		return jobs.CreateIndex(ctx, c.text, t.ID, index, c.notices.notice)
	})
	return err
}

// reindex ignores CONCURRENTLY, since it is always online. Of a table it rebuilds the secondary indexes, one after another.
func (c *changePlanner) reindex(statement *pg.ReindexStmt) error {
	c.command = "REINDEX"
	names, err := ddl.Reindexed(statement, c.schema, c.options)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := c.schema.CheckReindex(name); err != nil {
			return err
		}
		c.add(func(ctx context.Context, jobs *change.Jobs) (change.JobID, error) {
			return jobs.Reindex(ctx, c.text, name, c.notices.notice)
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

// addNamed adds a job on an index that is given by name. A missing index is
// reported now, so that a statement about several does not stop half way.
func (c *changePlanner) addNamed(name catalog.Name, submit submitFunc) error {
	if _, index := c.schema.Index(name); index != nil || c.schema.Table(name) != nil {
		c.add(submit)
		return nil
	}
	missing := pgerr.New(pgerr.UndefinedObject, "index %q does not exist", name)
	if c.skipOn == "" {
		return missing
	}
	c.add(func(context.Context, *change.Jobs) (change.JobID, error) { return 0, missing })
	return nil
}

// dropIndexes ignores CASCADE and RESTRICT.
func (c *changePlanner) dropIndexes(statement *pg.DropStmt) error {
	c.setCommand("DROP INDEX", statement.MissingOk, pgerr.UndefinedObject)
	seen := map[catalog.Name]bool{}
	for _, item := range statement.Objects {
		name := c.options.Find(c.schema, ddl.RelationName(item))
		if seen[name] {
			continue
		}
		seen[name] = true
		submit := func(ctx context.Context, jobs *change.Jobs) (change.JobID, error) {
			if _, index := c.schema.Index(name); index != nil && !index.Invisible {
				c.warnIfInUse(ctx, index)
			}
			return jobs.DropIndex(ctx, c.text, name)
		}
		if err := c.addNamed(name, submit); err != nil {
			return err
		}
		if !c.schema.Has(name) {
			continue
		}
		if err := change.CheckDropIndex(c.schema, name); err != nil && !pgerr.Is(err, c.skipOn) {
			return err
		}
		views := &ddl.Context{Edit: c.schema.Edit(), Env: c.env, Options: c.options, System: c.system}
		if err := views.CheckUnnamed(name); err != nil {
			return err
		}
	}
	return nil
}

func (c *changePlanner) alterIndex(statement *pg.AlterTableStmt) error {
	c.setCommand("ALTER INDEX", statement.MissingOk, pgerr.UndefinedObject)
	visible, err := ddl.Visibility(statement)
	if err != nil {
		return err
	}
	name := c.options.Find(c.schema, statement.Relation)
	return c.addNamed(name, func(ctx context.Context, jobs *change.Jobs) (change.JobID, error) {
		return jobs.SetVisible(ctx, c.text, name, visible)
	})
}
