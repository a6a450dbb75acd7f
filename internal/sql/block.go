package sql

import (
	"cmp"
	"context"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/activity"
	"ledgerline/internal/sql/advisory"
	"ledgerline/internal/sql/notify"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/settings"
	"ledgerline/internal/table"
)

// maxSavepoints bounds the savepoints that a transaction has not released.
const maxSavepoints = 100000

// savepointBytes is about what a savepoint takes without its settings and its DDL.
const savepointBytes = 160

type blockKind uint8

const (
	none     blockKind = iota
	implicit           // it ends with the query, or at Sync
	explicit           // it began with BEGIN
)

// A txnBlock is a session's transaction as the client sees it. Its reads and
// writes go to one table.Txn, and so does its DDL.
// When it ends or rolls back, it closes portals and restores settings.
type txnBlock struct {
	blockState

	engine   *Engine
	user     access.User
	internal bool // see Login
	pid      activity.PID
	settings *settings.Session
	portals  *portalSet
	memory   *preparedMemory
	notices  notifier
	jobs     func() *change.Jobs
	advisory advisory.Session // the session's locks, some of which end with the block
	locks    blockLocks       // its table locks, all of which do

	listener *notify.Listener // the session's; nil until its first LISTEN
	home     home             // the session's

	firstTxn   table.Txn // storage for each block's first table.Txn, which saves an allocation
	keepsFirst bool      // firstTxn is not zero: see Session.dropEnded
	schemas    schemaCharge
	credit     admission.Credit
	lastCommit base.Timestamp
	scriptTime time.Time // when the running query came, if it has several statements
	period     uint64    // rises whenever the statements that were parsed so far get their types for good: see infer.go

	mayHaveCommitted bool // by the running statement: see afterPanic
}

// blockState is the part of a txnBlock that is cleared when the block ends.
type blockState struct {
	kind        blockKind
	failed      bool
	committed   bool               // its last statement has committed it, so its end must not fail
	admitted    bool               // a statement has passed admission control, so no later one is refused for overload
	discards    func(*pgerr.Error) // ends the session, if the block has run DISCARD ALL and then fails
	isolation   string
	readOnly    bool
	began       time.Time
	id          base.Timestamp  // see system.Session.TransactionID
	catalogs    *catalog.Schema // see variables.CatalogSchema
	firstSchema *catalog.Schema // likewise: that of the snapshot, if the block may keep its catalogs
	statements  int
	before      settings.Snapshot // what a rollback restores
	savepoints  []savepoint
	stages      map[catalog.TableID]*change.Stage // the jobs that it holds: see stage.go
	unvalidated []spilledKey                      // the foreign keys that a spill has left to the commit
	spills      *change.Spills                    // nil until txn spills: see spill.go
	detached    []func(context.Context) error     // begin the jobs of its one statement with ledgerline.detach
	called      []*calledJob                      // see called_jobs.go
	edits       []publicationEdit                 // those of detached that are about publications
	channels    channelActions                    // of txn
	beforeDDL   []func(context.Context) error     // run before its DDL commits
	ddlText     string                            // of the DDL that txn has run
	privileged  bool                              // txn has run a statement as a superuser
	claims      map[claim]struct{}                // of txn's DDL: see standing_rights.go

	txn       *table.Txn       // nil until it is needed
	usedFirst bool             // firstTxn has been handed out
	lapses    uint64           // of the node's lease, when txn began
	statement *table.Statement // the one that is running

	owesSnapshot bool // see noteParsed
}

type savepoint struct {
	name     string
	writes   table.Savepoint
	settings settings.Snapshot
	readOnly bool
	advisory int // see advisory.Session.Savepoint
	locks    lockMark
	portals  uint64 // how many portals the session had started
	detached int    // how many such jobs the block had
	called   int    // and how many calledJobs
	channels int    // and how many channelActions
	charged  int    // to the session's memory
}

var (
	errInFailedBlock = pgerr.New(pgerr.InFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	errNoBlock       = pgerr.New(pgerr.NoActiveTransaction, "there is no transaction in progress")
)

// checkAllowed refuses every statement in a failed block, except those that end the failure.
func (b *txnBlock) checkAllowed(tree *pg.Node) error {
	if !b.failed || tree == nil {
		return nil
	}
	switch tree.GetTransactionStmt().GetKind() {
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return nil
	}
	return errInFailedBlock
}

// checkWritable refuses a command that writes, if the block is read-only or has a detached job.
func (b *txnBlock) checkWritable(command string) error {
	if b.readOnly || b.txn.ReadsPast() {
		return pgerr.New(pgerr.ReadOnlyTransaction, "cannot execute %s in a read-only transaction", command)
	}
	if len(b.detached) > 0 || b.hasBulkJob() {
		return errDetachedInBlock
	}
	return nil
}

// requireUser comes before a portal goes on, and before a block's writes commit: the user may have been dropped or demoted since
// their statements began. It also needs a lease. Reads from the shards check that, but a portal's rows may all be in memory.
func (b *txnBlock) requireUser(ctx context.Context) error {
	hold, err := b.engine.Leases.HoldCatalog(ctx)
	if err != nil {
		return err
	}
	hold.Release()
	return cmp.Or(b.user.CheckExists(hold.Schema), b.checkNotDemoted(hold.Schema))
}

// confirmUser is requireUser for a portal. Unlike a commit, that does not have the node's time confirmed by itself.
func (b *txnBlock) confirmUser(ctx context.Context) error {
	if err := b.engine.Leases.Confirm(ctx, true); err != nil {
		return err
	}
	return b.requireUser(ctx)
}

// checkNotDemoted fails a transaction that has had a superuser's rights, and has lost them. Its DDL may have granted
// its user anything, and its cursors may have yet to call their functions.
func (b *txnBlock) checkNotDemoted(published *catalog.Schema) error {
	if b.privileged && !b.user.Role(published).Superuser {
		return pgerr.New(pgerr.InsufficientPrivilege, "permission denied: role %q is no longer a superuser, as it was earlier in this transaction", b.user.Name)
	}
	return nil
}

// enter opens an implicit block, unless a block is open already.
func (b *txnBlock) enter() {
	if b.kind == none {
		b.blockState = blockState{kind: implicit, isolation: b.settings.Isolation, readOnly: b.settings.ReadOnly, before: b.settings.Snapshot()}
	}
}

// admit applies admission control: an overloaded node delays or refuses the first
// statement of a transaction. A statement that touches no table always runs,
// because an operator needs the system views most when the node is overloaded.
func (b *txnBlock) admit(ctx context.Context, planned *plan.Plan) (admission.Ticket, error) {
	switch {
	case !planned.UsesTables && planned.Writes == "":
		return admission.Ticket{}, nil
	case b.admitted:
		return admission.Continue(), nil
	}
	ticket, err := admission.Enter(ctx, &b.credit)
	b.admitted = err == nil
	return ticket, err
}

func isolationLevel(name string) txn.Isolation {
	switch name {
	case settings.Serializable:
		return txn.Serializable
	case settings.RepeatableRead:
		return txn.RepeatableRead
	}
	return txn.ReadCommitted
}

// transaction returns the block's table.Txn, and begins one if there is none.
func (b *txnBlock) transaction(autocommit bool) *table.Txn {
	if b.txn == nil {
		b.txn = b.beginTxn(autocommit)
	}
	return b.txn
}

func (b *txnBlock) beginTxn(autocommit bool) *table.Txn {
	if b.kind == none {
		invariant.Violated("a transaction begins outside a transaction block")
	}
	// The previous block's portals have closed, so nothing refers to firstTxn.
	// Within a block it cannot be reused: the portal that committed it may still.
	t := &b.firstTxn
	if b.usedFirst {
		t = new(table.Txn)
	}
	*t, b.usedFirst = *b.engine.Tables.Begin(isolationLevel(b.isolation), autocommit), true
	b.keepsFirst, b.lapses = true, b.engine.Leases.Lapses()
	t.SetSession(b.pid.Number())
	t.SetFencing(&b.advisory)
	t.SetTableLocks(b.locks.Session)
	return t
}

// commitWrites commits what the block has done so far. The block stays open.
func (b *txnBlock) commitWrites(ctx context.Context) error {
	if len(b.channels.list) > 0 {
		return b.commitWithChannelActions(ctx)
	}
	return b.commitTxn(ctx)
}

// commitStatement commits for a statement that is its whole transaction, and that may run again if this fails.
func (b *txnBlock) commitStatement(ctx context.Context) error {
	if err := b.completeHeldCursors(ctx); err != nil { // a routine may have declared one
		return err
	}
	previous, changes := b.lastCommit, len(b.channels.list) > 0 || b.txn != nil && b.txn.HasDDL()
	err := b.commitWrites(ctx)
	b.committed = err == nil && (changes || b.lastCommit != previous)
	return err
}

func (b *txnBlock) commitTxn(ctx context.Context) error {
	t := b.txn
	if t == nil {
		return nil
	}
	if b.failed {
		invariant.Violated("a failed transaction block commits")
	}
	defer func() { b.mayHaveCommitted = b.mayHaveCommitted || t.MayHaveCommitted() }()
	if t.HasDDL() {
		return b.commitDDLAtHome(ctx)
	}
	b.txn, b.privileged = nil, false
	committed, err := t.Commit(ctx)
	if committed != 0 {
		b.lastCommit = committed
	}
	if pgerr.Is(err, pgerr.CompletionUnknown) {
		b.advisory.AwaitDeadline()
	}
	return err
}

// rollbackWrites discards what the block has not committed. The block stays open.
func (b *txnBlock) rollbackWrites() {
	if b.txn != nil {
		b.txn.Rollback()
		b.txn, b.ddlText, b.privileged, b.claims = nil, "", false, nil
	}
	b.keepChannelActions(0)
	b.catalogs, b.firstSchema = nil, nil // they belong to its snapshot
	b.releaseStages(false)
}

// restartWithLocks is rollbackWrites for an autocommit statement that is to be run again, and keeps its locks.
// Without them, a statement that writes many rows would always find one that a smaller statement has changed.
func (b *txnBlock) restartWithLocks() {
	if b.txn != nil {
		next := b.beginTxn(true)
		next.TakeLocks(b.txn)
		b.rollbackWrites()
		b.txn = next
	}
}

// confirmLocks fails if another session may have had the block's advisory or table locks. The shards check
// those only for a commit that writes.
func (b *txnBlock) confirmLocks(ctx context.Context) error {
	if b.committed {
		return nil
	}
	if err := b.advisory.Check(); err != nil {
		return err
	}
	if b.kind == explicit && b.advisory.HoldsAny() { // an implicit block ends with a statement, which has confirmed the time
		if err := b.engine.Leases.Confirm(ctx, false); err != nil {
			return err
		}
	}
	return cmp.Or(b.locks.Confirm(ctx), b.advisory.Check())
}

// commit ends the block, whether or not it succeeds.
func (b *txnBlock) commit(ctx context.Context) error {
	if err := b.confirmLocks(ctx); err != nil {
		return b.rollback(err)
	}
	if b.txn != nil && b.txn.WroteSince(table.Savepoint{}) {
		if err := b.requireUser(ctx); err != nil {
			return b.rollback(err)
		}
	}
	if err := b.completeHeldCursors(ctx); err != nil {
		return b.rollback(err)
	}
	wrote := b.committed || b.hasWritten()
	if err := b.commitWrites(ctx); err != nil {
		return b.rollback(err)
	}
	if err := b.beginDetached(ctx); err != nil {
		return b.rollback(err)
	}
	if err := b.beginCalled(ctx, wrote || len(b.detached) > 0); err != nil {
		return b.rollback(err)
	}
	b.portals.holdCursors()
	b.settings.DropLocal()
	b.leave()
	return nil
}

// rollback ends the block, if there is one, and returns what to tell the client.
// cause is the failure that ends it, or nil.
func (b *txnBlock) rollback(cause error) error {
	if b.kind == none {
		return cause
	}
	cause = b.blameLapse(cause)
	if cause != nil && b.discards != nil { // a pooler ignores the error, and would hand the session's state to its next client
		b.discards(pgerr.New(pgerr.AdminShutdown, "terminating connection because DISCARD ALL has failed").WithDetail("%v", cause))
	}
	b.rollbackWrites()
	b.settings.Restore(b.before)
	b.leave()
	return cause
}

func (b *txnBlock) leave() {
	b.portals.closeSince(0)
	b.advisory.RollbackTo(0)
	b.locks.releaseTo(lockMark{})
	b.dropSavepoints()
	b.blockState = blockState{}
	b.period++
}

func (b *txnBlock) endImplicit(ctx context.Context) error {
	if b.kind != implicit {
		return nil
	}
	return b.commit(ctx)
}

// fail records an error, and returns the error to send the client. An implicit
// block is rolled back. An explicit one stays failed until the client rolls back.
func (b *txnBlock) fail(err error) error {
	if b.kind != explicit {
		return b.rollback(err)
	}
	b.failed, err = true, b.blameLapse(err)
	if len(b.savepoints) == 0 {
		b.rollbackWrites() // no write can be rescued, so release the locks now
		b.portals.closeSince(0)
		b.advisory.RollbackTo(0)
		b.locks.releaseTo(lockMark{})
	} else {
		b.locks.releaseTo(b.savepoints[len(b.savepoints)-1].locks)
		b.advisory.RollbackTo(b.savepoints[len(b.savepoints)-1].advisory)
	}
	return err
}

// afterPanic returns the error for a contained panic. Past the commit point the block has ended, and a client that took
// it for failed would run it again.
func (b *txnBlock) afterPanic(cause *pgerr.Error) error {
	b.dropSavepoints() // the block's writes cannot be trusted
	if !b.mayHaveCommitted && !b.txn.MayHaveCommitted() {
		return cause
	}
	_ = b.rollback(nil) // which has no error of its own
	return pgerr.New(pgerr.CompletionUnknown, "the transaction may have committed: %s", cause.Message).WithHint("%s", cause.Hint)
}

// dropSavepoints leaves the client no way to recover from the block's next failure.
func (b *txnBlock) dropSavepoints() { b.keepSavepoints(0) }

// keepSavepoints forgets all but the first n.
func (b *txnBlock) keepSavepoints(n int) {
	for _, point := range b.savepoints[n:] {
		b.memory.Shrink(point.charged)
	}
	b.savepoints = slices.Delete(b.savepoints, n, len(b.savepoints))
}

// control runs BEGIN, COMMIT, ROLLBACK and the savepoint statements, and returns the command tag.
func (b *txnBlock) control(ctx context.Context, statement *pg.TransactionStmt) (command string, err error) {
	switch statement.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN:
		return "BEGIN", b.begin(statement.Options)
	case pg.TransactionStmtKind_TRANS_STMT_START:
		return "START TRANSACTION", b.begin(statement.Options)
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT:
		return b.end(ctx, !b.failed, statement.Chain)
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return b.end(ctx, false, statement.Chain)
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		return "SAVEPOINT", b.addSavepoint(statement.SavepointName)
	case pg.TransactionStmtKind_TRANS_STMT_RELEASE:
		at, err := b.findSavepoint("RELEASE SAVEPOINT", statement.SavepointName)
		if err == nil {
			b.readOnly = b.savepoints[at].readOnly
			b.keepSavepoints(at)
		}
		return "RELEASE", err
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return "ROLLBACK", b.rollbackTo(ctx, statement.SavepointName)
	}
	return "", pgerr.Unsupported("PREPARE TRANSACTION")
}

// messageTime returns when a statement or a transaction that starts now counts as begun. As in
// PostgreSQL, all those of one query have the time of the query.
func (b *txnBlock) messageTime(now time.Time) time.Time {
	if b.scriptTime.IsZero() {
		return now
	}
	return b.scriptTime
}

func (b *txnBlock) begin(options []*pg.Node) error {
	if b.kind == explicit {
		b.notices.warn(pgerr.New(pgerr.ActiveTransaction, "there is already a transaction in progress"))
	}
	b.kind = explicit
	if b.began.IsZero() {
		b.began = b.messageTime(time.Now())
	}
	return eachMode(options, b.setMode)
}

func (b *txnBlock) end(ctx context.Context, commit, chain bool) (command string, err error) {
	ended := b.blockState
	if ended.kind != explicit {
		if chain {
			return "", onlyInBlock("AND CHAIN")
		}
		b.notices.warn(errNoBlock)
	}
	if commit {
		began := time.Now()
		command, err = "COMMIT", b.commit(ctx)
		if ended.txn != nil {
			b.engine.observe(true, began)
		}
	} else {
		command, err = "ROLLBACK", b.rollback(nil)
	}
	if chain && err == nil {
		b.blockState = blockState{kind: explicit, isolation: ended.isolation, readOnly: ended.readOnly, began: b.messageTime(time.Now()), before: b.settings.Snapshot()}
	}
	return command, err
}

// setMode sets the block's isolation level or read-only mode.
func (b *txnBlock) setMode(name, value string) error {
	if name == modeDeferrable { // a read-only transaction never fails to serialize, so it has nothing to wait for
		return nil
	}
	checked, err := b.settings.With("default_"+name, value)
	switch {
	case err != nil:
		return err
	case name == modeIsolation && len(b.savepoints) > 0 && checked.Isolation != b.isolation:
		return pgerr.New(pgerr.ActiveTransaction, "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction")
	case name == modeIsolation:
		if b.txn != nil {
			if err := b.txn.SetIsolation(isolationLevel(checked.Isolation)); err != nil {
				return err
			}
		}
		b.isolation = checked.Isolation
	case b.readOnly && !checked.ReadOnly && b.txn != nil:
		return pgerr.New(pgerr.ActiveTransaction, "transaction read-write mode must be set before any query")
	default:
		b.readOnly = checked.ReadOnly
	}
	return nil
}

func onlyInBlock(command string) *pgerr.Error {
	return pgerr.New(pgerr.NoActiveTransaction, "%s can only be used in transaction blocks", command)
}

func (b *txnBlock) addSavepoint(name string) error {
	if b.kind != explicit {
		return onlyInBlock("SAVEPOINT")
	}
	return b.pushSavepoint(name)
}

func (b *txnBlock) pushSavepoint(name string) error {
	if len(b.savepoints) == maxSavepoints {
		return pgerr.New(pgerr.ProgramLimitExceeded, "a transaction can have at most %d savepoints", maxSavepoints)
	}
	previous, writes := savepoint{settings: b.before}, b.transaction(false).Savepoint()
	if len(b.savepoints) > 0 {
		previous = b.savepoints[len(b.savepoints)-1]
	}
	bytes := savepointBytes + b.settings.Snapshot().BytesBeyond(previous.settings) + writes.BytesBeyond(previous.writes)
	if err := b.memory.charge(bytes, "a savepoint"); err != nil {
		return err
	}
	b.savepoints = append(b.savepoints, savepoint{
		name: name, charged: bytes, writes: writes, detached: len(b.detached), called: len(b.called), channels: len(b.channels.list),
		settings: b.settings.Snapshot(), readOnly: b.readOnly, portals: b.portals.started, advisory: b.advisory.Savepoint(), locks: b.locks.mark(),
	})
	return nil
}

func (b *txnBlock) findSavepoint(command, name string) (int, error) {
	if b.kind != explicit {
		return 0, onlyInBlock(command)
	}
	for at, savepoint := range slices.Backward(b.savepoints) {
		if savepoint.name == name {
			return at, nil
		}
	}
	return 0, pgerr.New(pgerr.InvalidSavepoint, "savepoint %q does not exist", name)
}

func (b *txnBlock) rollbackTo(ctx context.Context, name string) error {
	at, err := b.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err == nil {
		b.returnTo(ctx, at)
	}
	return err
}

// returnTo undoes all that has come after a savepoint.
func (b *txnBlock) returnTo(ctx context.Context, at int) {
	to := b.savepoints[at]
	b.portals.closeSince(to.portals + 1)
	b.txn.RollbackTo(to.writes)
	b.releaseUndoneStages(ctx)
	b.detached, b.called = b.detached[:to.detached], b.called[:to.called]
	b.edits = slices.DeleteFunc(b.edits, func(e publicationEdit) bool { return e.position >= to.detached })
	b.keepChannelActions(to.channels)
	b.advisory.RollbackTo(to.advisory)
	b.locks.releaseTo(to.locks)
	b.txn.KeepLocks(b.locks.Fenced())
	b.settings.Restore(to.settings)
	b.keepSavepoints(at + 1)
	b.readOnly, b.failed = to.readOnly, false
}
