package sql

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/table"
	"ledgerline/internal/table/gate"
	"ledgerline/internal/value/expr"
)

// DDL edits its transaction's private schema, and takes effect with the commit. If it must visit the rows of a
// table that others can see, stage.go does that. The exceptions become jobs of their own (change.go), and only
// if they are alone in their transaction:
//
//   - such a visit;
//   - REINDEX; CREATE, DROP or ALTER of one index; a change to one role.

// maxStatementText is how much of a transaction's DDL is kept, for ledgerline.jobs.
const maxStatementText = 2048

// errSkippedTooSoon says that the reason for which a statement would do nothing may not last.
var errSkippedTooSoon = errors.New("sql: the statement must run again")

// runDDL runs a DDL statement. alone says that it is its whole transaction, and locked what the block had locked before it.
func (s *Session) runDDL(ctx context.Context, p *Portal, alone bool, locked lockMark) (command string, err error) {
	if err := s.block.restage(ctx); err != nil {
		return "", err
	}
	for {
		command, err = s.tryDDL(ctx, p, alone, locked)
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
	name := s.settings.Planner.Find(schema, tree.GetIndexStmt().GetRelation())
	name.Local = tree.GetIndexStmt().GetIdxname()
	// An alteration may wait for row locks, and the search for deadlocks among those knows of no wait for a job.
	altered := schema.BeingAltered(name)
	mayDeadlock := s.block.txn != nil && s.block.txn.MayHoldLocks() && altered != nil
	switch {
	case name.Local == "":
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

func (s *Session) tryDDL(ctx context.Context, p *Portal, alone bool, locked lockMark) (command string, err error) {
	tree := p.target.query.tree
	// A detached job can have a block to itself, as drivers send it.
	ownJob := alone || s.detaches(tree) && (s.block.txn == nil || !s.block.txn.WroteSince(table.Savepoint{}))
	var waiting context.Context // one lock_timeout covers all the steps of another's job
	before := s.markAttempt()
	for attempt := 1; ; attempt++ {
		statement := privateStatement{Session: s, portal: p, alone: alone, ownJob: ownJob, retried: attempt > 1}
		if statement.schema, err = s.lockForDDL(ctx, p, alone, locked); err != nil {
			return "", err
		}
		isJob := alone && s.isRoleChange(tree, statement.schema) && changesOneRole(tree) ||
			ownJob && (tree.GetReindexStmt() != nil || isIndexJob(tree, s.settings.Detach))
		command, err = statement.run(ctx, isJob)
		if alone && err == nil {
			err = s.block.commitStatement(ctx)
		}
		switch {
		case !s.canReturnTo(&before):
			statement.sendNotices()
			if errors.As(err, new(catalog.StagedError)) || errors.Is(err, catalog.ErrBusy) {
				err = pgerr.New(pgerr.SerializationFailure, "could not serialize access due to a concurrent schema change")
			}
			return command, err
		case errors.As(err, new(catalog.StagedError)):
			return "", err // see runLockedDDL
		case errors.Is(err, catalog.ErrBusy):
			if waiting == nil {
				var cancel context.CancelFunc
				waiting, cancel = s.withLockTimeout(ctx)
				defer cancel()
			}
			fault.Reach("sql.awaiting-change")
			err = s.engine.Leases.AwaitVersion(waiting, statement.schema.Version+1)
		case isJob:
			return command, err
		case gate.IsInconclusive(err): // the builds need new ids
			err = cmp.Or(s.planner.awaitNewest(ctx), s.block.restage(ctx))
		case attempt == 1 && !statement.applied && mayPrecedeInstall(err, statement.schema):
			err = s.planner.awaitInstalls(ctx, statement.schema)
		case alone && retryable(err, attempt), alone && statement.applied && attempt < maxAttempts && pgerr.Is(err, pgerr.DuplicateTable):
			s.block.rollbackWrites()
			s.returnTo(&before)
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

func (s *Session) isRoleChange(tree *pg.Node, schema *catalog.Schema) bool {
	switch tree.Node.(type) {
	case *pg.Node_CreateRoleStmt, *pg.Node_AlterRoleStmt, *pg.Node_DropRoleStmt, *pg.Node_GrantRoleStmt,
		*pg.Node_AlterRoleSetStmt, *pg.Node_AlterDatabaseSetStmt, *pg.Node_AlterDefaultPrivilegesStmt:
		return true
	case *pg.Node_GrantStmt: // a scope, a routine or a sequence keeps its own grants
		kind := tree.GetGrantStmt().Objtype
		return kind != pg.ObjectType_OBJECT_SCHEMA && kind != pg.ObjectType_OBJECT_DATABASE && !ddl.GrantsRoutines(tree) &&
			!ddl.GrantsSequences(tree, schema, s.settings.Planner)
	}
	return false
}

// changesOneRole reports whether a change to roles is to just one role. With a job for each of several, it could stop half way.
func changesOneRole(tree *pg.Node) bool {
	inRole := func(n *pg.Node) bool { return n.GetDefElem().Defname == "addroleto" }
	if tree.GetGrantRoleStmt() != nil || tree.GetAlterDefaultPrivilegesStmt() != nil || slices.ContainsFunc(tree.GetCreateRoleStmt().GetOptions(), inRole) {
		return false
	}
	return len(tree.GetGrantStmt().GetGrantees()) <= 1 && len(tree.GetDropRoleStmt().GetRoles()) <= 1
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
	portal  *Portal
	alone   bool
	ownJob  bool // if it must visit shared rows, it is a job of its own
	retried bool

	schema  *catalog.Schema // the one that it saw
	held    []*pgerr.Error  // its notices, which are sent unless it runs again
	applied bool
}

func (s *privateStatement) sendNotices() {
	for _, notice := range s.held {
		s.notices.notice(notice)
	}
	s.held = nil
}

// run applies the statement, unless isJob says that it is a job of its own whatever it finds.
func (s *privateStatement) run(ctx context.Context, isJob bool) (command string, err error) {
	q := s.portal.target.query
	if isJob {
		return s.changeSchema(ctx, s.portal, s.alone, nil)
	}
	if err := s.authorize(q, s.schema); err != nil {
		return "", err
	}
	env := s.ddlEnv(ctx)
	defer env.Memory.Close()
	c, command, err := s.applyDDL(env, s.schema, func(notice *pgerr.Error) { s.held = append(s.held, notice) })
	if err == nil {
		err = s.block.checkWritable(command)
	}
	if err != nil {
		return "", err
	}
	var old *catalog.Table
	var shared bool
	if a := c.Alteration; a != nil {
		old = s.schema.TableByID(a.Target.ID)
		c.Edit.Put(a.Target)
		if shared, err = s.hasSharedRows(ctx, c.Edit, old, a); err != nil {
			return "", err
		}
	}
	private, err := c.Edit.Finish()
	switch {
	case err != nil:
		return "", err
	case shared && s.ownJob:
		return s.alterByJob(ctx, c, old)
	case shared && s.detaches(q.tree):
		return "", errDetachedInBlock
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
	spilled := old != nil && s.schema.Spilled(old.ID)
	switch {
	case spilled:
		err = s.alterSpilled(ctx, c, old)
	case shared:
		err = s.alterShared(ctx, c, old)
	default:
		err = txn.SetSchema(private)
	}
	if err == nil {
		err = s.chargeSchemas()
	}
	if err != nil {
		return "", err
	}
	s.applied = true
	txn.NoteTruncation(s.schema, c.Truncated)
	if c.DropAtCommit != 0 {
		s.dropAtCommit(c.DropAtCommit)
	}
	s.block.privileged = s.block.privileged || s.restrictedBy == nil && !s.calls.isDefiner
	if s.restrictedBy != nil {
		s.block.noteClaims(s.variables.user, c.Edit)
	}
	if q.tree.GetCreateRoleStmt() != nil || q.tree.GetAlterRoleStmt() != nil {
		s.block.noteDDL(command) // the rest may hold a password
	} else {
		s.block.noteDDL(q.text)
	}
	if c.Fill != nil {
		return s.fill(ctx, c.Fill, command)
	}
	if old != nil && !shared && !spilled {
		err = alterRows(ctx, txn, env, c.Alteration, func(at *table.Statement) error { return at.Alter(ctx, old, c.Alteration) })
	}
	return command, err
}

// fill runs the INSERT of a CREATE ... AS or a REFRESH, and returns the statement's command tag.
func (s *privateStatement) fill(ctx context.Context, insert *pg.Node, command string) (string, error) {
	q := s.portal.target.query
	variables := q.variables
	var view *catalog.Table
	if refresh := q.tree.GetRefreshMatViewStmt(); refresh != nil {
		view = s.schema.Table(s.settings.Planner.Find(s.schema, refresh.Relation))
		variables = &bind.Variables{Pins: bind.PinTo(view.Materialized.Routines)}
	}
	filling := &query{text: q.text, tree: insert, declared: s.portal.target.Parameters, variables: variables}
	// Neither a user's query nor any function may get the privileges of whoever refreshes the view.
	if view != nil {
		restore, err := s.confineToOwner(s.schema, view)
		if err != nil {
			return "", err
		}
		defer restore()
	}
	statement, err := s.describe(ctx, filling)
	if err != nil {
		return "", err
	}
	statement.now = s.portal.target.now
	ticket, err := s.block.admit(ctx, statement.plan.Plan)
	if err != nil {
		return "", err
	}
	defer ticket.Leave()
	var p Portal
	p.bind(statement, s.portal.args, nil)
	defer p.close()
	tag, err := s.runPlanned(ctx, &p, 0, false)
	if view == nil {
		command, s.portal.written = "SELECT", tag.Rows
	}
	return command, err
}

func (s *Session) ddlEnv(ctx context.Context) *expr.Env {
	env := s.planner.newEnv(ctx)
	s.setTimes(env)
	env.Session, s.block.statement = &s.variables, nil
	return env
}

func (s *Session) ddlContext(env *expr.Env, edit *catalog.Edit, notice func(*pgerr.Error)) *ddl.Context {
	return &ddl.Context{
		Edit: edit, Env: env, Options: s.settings.Planner, User: s.variables.user, Notice: notice, System: s.engine.system, Sequences: s.engine.Sequences,
		Temporary: s.claimTemporary,
	}
}

// applyDDL applies a statement to a private copy of a schema.
func (s *privateStatement) applyDDL(env *expr.Env, schema *catalog.Schema, notice func(*pgerr.Error)) (*ddl.Context, string, error) {
	edit := s.block.editPrivately(env.Context, schema)
	c := s.ddlContext(env, edit, notice)
	c.SettingValue, c.Parameters, c.Variables = s.variables.clauseValue, s.portal.target.Parameters, s.portal.target.query.variables
	c.Text = s.portal.target.query.text
	tree := s.portal.target.query.tree
	if s.isRoleChange(tree, schema) {
		command, err := s.changeRoles(edit, tree, notice)
		return c, command, err
	}
	command, err := c.Apply(tree)
	return c, command, err
}

// hasSharedRows reports whether an alteration of a table must visit rows besides the transaction's own. If it need not only
// because the table is empty, that is noted in the edit.
func (s *privateStatement) hasSharedRows(ctx context.Context, edit *catalog.Edit, t *catalog.Table, a *catalog.Alteration) (bool, error) {
	schema := edit.Schema()
	shared, _ := schema.Published().IndexByID(t.Primary().ID)
	switch {
	case schema.Spilled(t.ID):
		return false, nil
	case schema.MustBeEmpty(t.ID):
	case shared == nil:
		return false, nil
	case s.alone && !s.retried && !s.detaches(s.portal.target.query.tree) && a.OnlyRekeys(t):
		// A job would take a dozen versions, and then also take the table offline and fail its open writers.
		// If a row comes first, the commit fails with ErrNotEmpty, and the next attempt is a job.
		empty, err := s.engine.Tables.IsEmpty(ctx, shared)
		if empty {
			edit.Require(t.ID, catalog.MustBeEmpty)
		}
		return !empty, err
	case s.ownJob, schema.Staging(t.ID) != nil, s.portal.target.query.tree.GetIndexStmt().GetConcurrent():
		return true, nil // a job never takes the table offline for a new index or constraint
	default:
		if empty, err := s.block.transaction(false).IsEmpty(ctx, shared); !empty || err != nil {
			return true, err
		}
	}
	edit.Skip(t, a)
	return false, nil
}

// alterRows has a new statement do an alteration's work, and then validates its foreign keys. The transaction's schema has its Target.
func alterRows(ctx context.Context, txn *table.Txn, env *expr.Env, a *catalog.Alteration, work func(*table.Statement) error) error {
	if err := txn.AwaitDependencies(ctx); err != nil {
		return err
	}
	at, err := txn.Statement(ctx)
	if err != nil {
		return err
	}
	at.EvaluateIn(env)
	if err := work(at); err != nil {
		return err
	}
	for _, key := range a.References {
		if err := txn.ValidateReference(ctx, a.Target, key); err != nil {
			return err
		}
	}
	return nil
}

// alterByJob runs the statement as an ALTER TABLE job. old is its table.
func (s *privateStatement) alterByJob(ctx context.Context, c *ddl.Context, old *catalog.Table) (command string, err error) {
	a, text, schema, notices := c.Alteration, s.portal.target.query.text, s.schema, s.notices
	if err := a.MakeOnline(old); err != nil {
		return "", err
	}
	c.Edit.Put(a.Target)
	changes := c.Schema().Changes(func(catalog.TableID) bool { return false })
	s.sendNotices()
	if a.Fills(old) {
		defer s.block.advisory.AwaitsJob(ctx, old.Primary().ID)()
	}
	return s.changeSchema(ctx, s.portal, s.alone, func(ctx context.Context, jobs *change.Jobs) (change.JobID, error) {
		return jobs.Alter(ctx, text, schema, a, changes, notices.notice)
	})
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
	return cmp.Or(b.checkNotDemoted(published), b.checkClaims(published), b.txn.CheckRolesIn(published))
}

// commitDDL commits a transaction that has changed its private schema, and waits until every node has the changes.
func (b *txnBlock) commitDDL(ctx context.Context) (err error) {
	defer b.rollbackWrites() // a cancelled statement submits no job
	if err := b.authorizeDDL(ctx); err != nil {
		return err
	}
	if err := b.restage(ctx); err != nil {
		return err
	}
	if err := b.validateDeferred(ctx); err != nil {
		return err
	}
	// A deferred check may wait for a row. With the tables offline, no search for deadlocks would see who waits for those.
	if len(b.txn.Withheld()) > 0 {
		if err := b.setConstraints(ctx, nil, false); err != nil {
			return err
		}
	}
	for _, step := range b.beforeDDL {
		if err := step(ctx); err != nil {
			return err
		}
	}
	if err := b.checkCopies(ctx); err != nil {
		return err
	}
	if err := b.unskip(ctx); err != nil {
		return err
	}
	schema, err := b.stagedSchema(ctx)
	if err == nil {
		err = schema.CheckSpills()
	}
	if err != nil {
		return err
	}
	t, text := b.txn, b.ddlText
	t.KeepShut(b.locks.Fenced())
	if err := t.TranscribeDDL(ctx); err != nil {
		return err
	}
	if len(b.channels.notified) > 0 {
		t.FenceDDL()
	}
	fault.Reach("sql.committing-ddl")
	c := schemaChange{jobs: b.jobs()}
	if _, commits := t.Payload(); !commits {
		b.mayHaveCommitted = true // the job needs nothing more of the session
		_, err := c.runJob(ctx, func(ctx context.Context, jobs *change.Jobs) (change.JobID, error) {
			id, _, err := jobs.Commit(ctx, text, t, schema)
			return id, err
		})
		return err
	}
	id, committed, err := c.jobs.Commit(ctx, text, t, schema)
	if err != nil {
		return err
	}
	b.lastCommit = max(b.lastCommit, committed)
	err = c.jobs.AwaitCommit(ctx, id)
	if committed == 0 && pgerr.Is(err, pgerr.CompletionUnknown) { // the rows may still be on their way
		b.advisory.AwaitDeadline()
	}
	b.releaseStages(err == nil)
	return err
}
