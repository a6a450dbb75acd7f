package sql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/table"
	"ledgerline/internal/value/expr"
)

// DDL edits its transaction's private schema, and takes effect with the commit. The exceptions
// become jobs of their own (change.go), which first commit what came before:
//
//   - a statement that must visit the rows of a table which others can see, and which has rows;
//   - CREATE, DROP or ALTER of one index, or a change to one role, if it is alone in its transaction;
//   - REINDEX;
//   - everything, until the cluster has reached wire.V3.

// maxStatementText is how much of a transaction's DDL is kept, for ledgerline.jobs.
const maxStatementText = 2048

// errSkippedTooSoon says that the reason for which a statement would do nothing may not last.
var errSkippedTooSoon = errors.New("sql: the statement must run again")

// runDDL runs a DDL statement. alone says that it is its whole transaction.
func (s *Session) runDDL(ctx context.Context, p *Portal, alone bool) (command string, err error) {
	if !alone {
		before, err := s.planner.schema(ctx)
		if err != nil {
			return "", err
		}
		defer s.block.altered.Note(before.Published(), tablesNamed(p.target.query.tree, before))
	}
	for {
		command, err = s.tryDDL(ctx, p, alone)
		if !errors.Is(err, errSkippedTooSoon) {
			return command, err
		}
	}
}

// confirmSkip comes before IF EXISTS or IF NOT EXISTS reports success for doing nothing. Another's change
// may be what left nothing to do, and the client relies on that as it would on its own: complete, and on every node.
func (s *Session) confirmSkip(ctx context.Context, tree *pg.Node) error {
	if err := s.planner.awaitNewest(ctx); err != nil {
		return err
	}
	schema, err := s.planner.schema(ctx)
	if err != nil {
		return err
	}
	name := tree.GetIndexStmt().GetIdxname()
	// An alteration may wait for row locks, and the search for deadlocks among those knows of no wait for a job.
	altered := schema.BeingAltered(name)
	mayDeadlock := s.block.txn != nil && s.block.txn.MayHoldLocks() && altered != nil
	switch {
	case name == "":
	case !schema.Has(name):
		return errSkippedTooSoon
	case schema.IsProvisional(name) && (s.settings.Detach || mayDeadlock):
		return catalog.InUse("index %q is being built or dropped", name)
	case schema.IsProvisional(name):
		if altered != nil {
			defer s.block.advisory.AwaitsJob(ctx, altered.Primary().ID)()
		}
		waiting, cancel := s.withLockTimeout(ctx)
		defer cancel()
		return cmp.Or(s.engine.Leases.AwaitVersion(waiting, schema.Version+1), errSkippedTooSoon)
	}
	return s.engine.Leases.AwaitEverywhere(ctx, schema.Version)
}

func (s *Session) tryDDL(ctx context.Context, p *Portal, alone bool) (command string, err error) {
	tree := p.target.query.tree
	if s.engine.Plane.Version() < wire.V3 || tree.GetReindexStmt() != nil || alone && isRoleJob(tree) || (alone || s.settings.Detach) && isIndexJob(tree, s.settings.Detach) {
		return s.changeSchema(ctx, p, nil)
	}
	var waiting context.Context // one lock_timeout covers all the steps of another's job
	for attempt := 1; ; attempt++ {
		statement := privateStatement{Session: s, portal: p, alone: alone}
		command, err = statement.run(ctx)
		if alone && err == nil {
			err = s.block.commitWrites(ctx)
		}
		switch {
		case errors.Is(err, catalog.ErrBusy):
			if waiting == nil {
				var cancel context.CancelFunc
				waiting, cancel = s.withLockTimeout(ctx)
				defer cancel()
			}
			err = s.engine.Leases.AwaitVersion(waiting, statement.schema.Version+1)
		case attempt == 1 && !statement.applied && mayPrecedeInstall(err, statement.schema):
			err = s.planner.awaitInstalls(ctx, statement.schema)
		case alone && retryable(err, attempt), alone && statement.applied && attempt < maxAttempts && pgerr.Is(err, pgerr.DuplicateTable):
			s.block.rollbackWrites()
			backOff(ctx, attempt)
			err = s.planner.awaitNewest(ctx)
		case errors.Is(err, errSkippedTooSoon):
			return "", err
		default:
			statement.sendNotices()
			return command, err
		}
		if err != nil {
			return "", err
		}
	}
}

func isRoleChange(tree *pg.Node) bool {
	switch tree.Node.(type) {
	case *pg.Node_CreateRoleStmt, *pg.Node_AlterRoleStmt, *pg.Node_DropRoleStmt, *pg.Node_GrantStmt:
		return true
	}
	return false
}

// isRoleJob reports whether a statement changes just one role. With a job for each of several, it could stop half way.
func isRoleJob(tree *pg.Node) bool {
	return isRoleChange(tree) && len(tree.GetGrantStmt().GetGrantees()) <= 1 && len(tree.GetDropRoleStmt().GetRoles()) <= 1
}

// isIndexJob reports whether a statement changes only indexes, and one of them unless each is to be detached.
func isIndexJob(tree *pg.Node, detach bool) bool {
	if drop := tree.GetDropStmt(); drop != nil {
		return drop.RemoveType == pg.ObjectType_OBJECT_INDEX && (detach || len(drop.Objects) == 1 && drop.Behavior != pg.DropBehavior_DROP_CASCADE)
	}
	return tree.GetIndexStmt() != nil || tree.GetAlterTableStmt().GetObjtype() == pg.ObjectType_OBJECT_INDEX
}

// A privateStatement is one attempt to apply a DDL statement to the private schema.
type privateStatement struct {
	*Session
	portal *Portal
	alone  bool

	schema  *catalog.Schema // the one that it saw
	held    []*pgerr.Error  // its notices, which are sent unless it runs again
	applied bool

	alteration *catalog.Alteration // that it has given to a job
	copied     catalog.TableID     // see alterIfUnchanged
}

// submitted returns the Alteration of the statement's job, or nil. s may be nil.
func (s *privateStatement) submitted() *catalog.Alteration {
	if s == nil {
		return nil
	}
	return s.alteration
}

func (s *privateStatement) sendNotices() {
	for _, notice := range s.held {
		s.notices.notice(notice)
	}
}

func (s *privateStatement) run(ctx context.Context) (command string, err error) {
	q := s.portal.target.query
	schema, err := s.planner.schema(ctx)
	if err == nil {
		err = s.authorize(q, schema)
	}
	if err != nil {
		return "", err
	}
	s.schema = schema
	env := s.ddlEnv(ctx)
	defer env.Memory.Close()
	c, command, err := s.applyDDL(env, schema, func(notice *pgerr.Error) { s.held = append(s.held, notice) })
	if errors.Is(err, ddl.ErrNeedsJob) {
		return s.changeSchema(ctx, s.portal, nil)
	}
	if err == nil {
		err = s.block.checkWritable(command)
	}
	if err != nil {
		return "", err
	}
	var old *catalog.Table
	if a := c.Alteration; a != nil {
		old = schema.TableByID(a.Target.ID)
		c.Edit.Put(a.Target)
		err = s.requireNoRows(ctx, c.Edit, old)
	}
	private, failure := c.Edit.Finish()
	if failure == nil && !s.alone {
		defer s.block.altered.Note(schema.Published(), private.Altered())
		s.block.noteCopiesByDDL(private, c.Alteration, err == nil)
	}
	switch {
	case failure != nil:
		return "", failure
	case errors.Is(err, ddl.ErrNeedsJob):
		if err := c.Alteration.MakeOnline(old); err != nil { // before anything is committed for it
			return "", err
		}
		s.held = nil
		if c.Alteration.Fills(old) {
			defer s.block.advisory.AwaitsJob(ctx, old.Primary().ID)()
		}
		if slots := c.Alteration.Discarded(old); len(slots) > 0 && s.block.mustConfirm(schema, old.ID, slots) {
			return s.alterIfUnchanged(ctx, private, old, c.Alteration)
		}
		return s.changeSchema(ctx, s.portal, s)
	case err != nil:
		return "", err
	case old != nil && c.Alteration.Fills(old) && s.portals.anyLocking(old.ID): // it would skip the rows as updated
		return "", pgerr.New(pgerr.ObjectInUse, "cannot ALTER TABLE %q because it is being used by active queries in this session", old.Name)
	case !c.Edit.Changed() && len(s.held) > 0:
		if err := s.confirmSkip(ctx, q.tree); err != nil {
			return "", err
		}
	}
	if s.portal.Statement.Columns != nil { // with ledgerline.detach, but there is no job to name
		if err := s.portal.sendHeader(s.client); err != nil {
			return "", err
		}
	}
	if !c.Edit.Changed() {
		return command, nil
	}
	txn := s.block.transaction(false)
	if err := txn.SetSchema(private); err != nil {
		return "", err
	}
	s.applied = true
	s.block.privileged = s.block.privileged || s.restrictedBy == nil
	if q.tree.GetCreateRoleStmt() != nil || q.tree.GetAlterRoleStmt() != nil {
		s.block.noteDDL(command) // the rest may hold a password
	} else {
		s.block.noteDDL(q.text)
	}
	if c.Fill != nil {
		return s.fill(ctx, c.Fill, command)
	}
	if old != nil {
		err = alterOwnRows(ctx, txn, env, old, c.Alteration)
	}
	return command, err
}

// fill runs the INSERT of a CREATE ... AS or a REFRESH, and returns the statement's command tag.
func (s *privateStatement) fill(ctx context.Context, insert *pg.Node, command string) (string, error) {
	q := s.portal.target.query
	statement, err := s.describe(ctx, &query{text: q.text, tree: insert})
	if err != nil {
		return "", err
	}
	ticket, err := s.block.admit(ctx, statement.plan.Plan)
	if err != nil {
		return "", err
	}
	defer ticket.Leave()
	var p Portal
	p.bind(statement, nil, nil)
	defer p.close()
	tag, err := s.runPlanned(ctx, &p, 0, false)
	if q.tree.GetRefreshMatViewStmt() == nil {
		command = fmt.Sprint("SELECT ", tag.Rows)
	}
	return command, err
}

func (s *Session) ddlEnv(ctx context.Context) *expr.Env {
	env := s.planner.newEnv(ctx)
	if s.block.began.IsZero() {
		s.block.began = time.Now()
	}
	s.block.statement = nil
	env.Session, env.TransactionTime, env.StatementTime = &s.variables, s.block.began, time.Now()
	return env
}

// applyDDL applies a statement to a private copy of a schema.
func (s *privateStatement) applyDDL(env *expr.Env, schema *catalog.Schema, notice func(*pgerr.Error)) (*ddl.Context, string, error) {
	edit := schema.EditPrivately(func() (uint32, error) { return s.engine.Sequences.NewID(env.Context) })
	c := &ddl.Context{Edit: edit, Env: env, Options: s.settings.Planner, User: s.variables.user, Notice: notice, System: s.engine.system, Sequences: s.engine.Sequences}
	tree := s.portal.target.query.tree
	if isRoleChange(tree) {
		command, err := s.changeRoles(edit, tree, notice)
		return c, command, err
	}
	command, err := c.Apply(tree)
	return c, command, err
}

// requireNoRows returns ddl.ErrNeedsJob, unless all of a table's rows are the transaction's own. If others
// can see the table, the commit must check that this is still so.
func (s *privateStatement) requireNoRows(ctx context.Context, edit *catalog.Edit, t *catalog.Table) error {
	shared, _ := edit.Schema().Published().IndexByID(t.Primary().ID)
	if shared == nil {
		return nil
	}
	if s.alone || s.settings.Detach || s.portal.target.query.tree.GetIndexStmt().GetConcurrent() {
		return ddl.ErrNeedsJob // which never takes the table offline for a new index or constraint
	}
	isEmpty := s.engine.Tables.IsEmpty
	if s.block.txn != nil {
		isEmpty = s.block.txn.IsEmpty
	}
	if empty, err := isEmpty(ctx, shared); err != nil {
		return err
	} else if !empty {
		return ddl.ErrNeedsJob
	}
	edit.Require(t.ID, catalog.MustBeEmpty)
	return nil
}

func alterOwnRows(ctx context.Context, txn *table.Txn, env *expr.Env, old *catalog.Table, a *catalog.Alteration) error {
	if err := txn.AwaitDependencies(ctx); err != nil {
		return err
	}
	at, err := txn.Statement(ctx)
	if err != nil {
		return err
	}
	at.EvaluateIn(env)
	if err := at.Alter(ctx, old, a); err != nil {
		return err
	}
	for _, key := range a.References {
		if err := txn.ValidateReference(ctx, a.Target, key); err != nil {
			return err
		}
	}
	return nil
}

// alterByJob submits the statement as an ALTER TABLE job. It applies it afresh, since the
// transaction's earlier DDL has been committed meanwhile.
func (s *privateStatement) alterByJob(ctx context.Context) (change.JobID, error) {
	q, env := s.portal.target.query, s.ddlEnv(ctx)
	defer env.Memory.Close()
	schema, err := s.planner.schema(ctx)
	if err != nil {
		return 0, err
	}
	c, _, err := s.applyDDL(env, schema, s.notices.notice)
	if err != nil {
		return 0, err
	}
	if c.Alteration == nil {
		return 0, catalog.ErrConflict(q.tree.GetAlterTableStmt().GetRelation().GetRelname())
	}
	if err := c.Alteration.MakeOnline(schema.TableByID(c.Alteration.Target.ID)); err != nil {
		return 0, err
	}
	c.Edit.Put(c.Alteration.Target)
	private, err := c.Edit.Finish()
	if errors.Is(err, catalog.ErrBusy) {
		err = catalog.ErrConflict(c.Alteration.Target.Name)
	}
	if err != nil {
		return 0, err
	}
	if s.copied != 0 {
		if c.Alteration.Target.ID != s.copied {
			return 0, catalog.ErrConflict(c.Alteration.Target.Name)
		}
		if err := s.block.transaction(false).CheckPast(ctx, schema, s.copied); err != nil {
			return 0, err
		}
	}
	never := func(catalog.TableID) bool { return false }
	changes := private.Changes(never, func(id catalog.TableID) bool { return id == s.copied })
	s.alteration = c.Alteration
	return s.jobsFor(q.tree).Alter(ctx, q.text, schema, c.Alteration, changes, s.copied != 0, s.notices.notice)
}

// mayPrecedeInstall reports whether a statement may have failed only because another transaction's DDL
// is not installed yet. That transaction's rows can be seen already, and may have told the client to expect it.
func mayPrecedeInstall(err error, schema *catalog.Schema) bool {
	return err != nil && schema != nil && len(schema.Reservers()) > 0 && strings.HasPrefix(string(pgerr.From(err).Code), "42")
}

// awaitInstalls waits until the node has a version in which all of a schema's reservations have ended.
func (p planner) awaitInstalls(ctx context.Context, schema *catalog.Schema) (err error) {
	for jobs := schema.Reservers(); slices.ContainsFunc(jobs, schema.HasReservation); {
		if err := p.engine.Leases.AwaitVersion(ctx, schema.Version+1); err != nil {
			return err
		}
		if schema, err = p.schema(ctx); err != nil {
			return err
		}
	}
	return nil
}

// noteDDL adds a statement to the text that the transaction's job will show.
func (b *txnBlock) noteDDL(text string) {
	if b.ddlText != "" {
		text = "; " + text
	}
	b.ddlText += text[:min(len(text), max(maxStatementText-len(b.ddlText), 0))]
}

// authorizeDDL comes before a transaction's DDL commits, since others may have changed the roles while it was open.
func (b *txnBlock) authorizeDDL(ctx context.Context) error {
	published, err := planner{engine: b.engine}.confirmedSchema(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(b.checkNotDemoted(published), b.txn.CheckRolesIn(published))
}

// commitDDL commits a transaction that has changed its private schema, and waits until every node has the changes.
func (b *txnBlock) commitDDL(ctx context.Context, t *table.Txn, text string) error {
	defer t.Rollback() // a cancelled statement submits no job
	fault.Reach("sql.committing-ddl")
	c := schemaChange{jobs: b.jobs()}
	if _, commits := t.Payload(); !commits {
		_, err := c.runJob(ctx, func(ctx context.Context) (change.JobID, error) {
			id, _, err := c.jobs.Commit(ctx, text, t)
			return id, err
		})
		return err
	}
	id, committed, err := c.jobs.Commit(ctx, text, t)
	if err != nil {
		return err
	}
	b.lastCommit = max(b.lastCommit, committed)
	err = c.jobs.AwaitCommit(ctx, id)
	if committed == 0 && pgerr.Is(err, pgerr.CompletionUnknown) { // the rows may still be on their way
		b.advisory.AwaitDeadline()
	}
	return err
}
