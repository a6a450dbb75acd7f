package sql

import (
	"context"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/settings"
	"ledgerline/internal/table"
	"ledgerline/internal/txn"
)

// maxSavepoints bounds those that a transaction has not released.
const maxSavepoints = 100000

type blockKind uint8

const (
	none     blockKind = iota
	implicit           // it ends with the query, or at Sync
	explicit           // it began with BEGIN
)

// A block is a transaction as the client sees it. Its reads and writes are those
// of one table.Txn, unless a schema change or a batched COPY commits some early.
type block struct {
	kind       blockKind
	failed     bool
	admitted   bool // one of its statements has been let in, so none is refused for overload
	isolation  string
	readOnly   bool
	began      time.Time
	statements int
	before     *settings.Values // what a rollback restores
	savepoints []savepoint

	txn       *table.Txn       // nil until it is needed
	begun     bool             // it has had one
	statement *table.Statement // the one that is running
}

type savepoint struct {
	name              string
	writes            table.Savepoint
	settings, lasting *settings.Values
	readOnly          bool
	runs              uint64
}

var (
	errInFailedBlock = pgerr.New(pgerr.InFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	errNoBlock       = pgerr.New(pgerr.NoActiveTransaction, "there is no transaction in progress")
)

// admits refuses every statement in a failed block, but for those that end the failure.
func (b *block) admits(tree *pg.Node) error {
	if !b.failed || tree == nil {
		return nil
	}
	switch tree.GetTransactionStmt().GetKind() {
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return nil
	}
	return errInFailedBlock
}

func (s *Session) enterBlock() {
	if s.block.kind == none {
		s.block = block{kind: implicit, isolation: s.settings.Isolation, readOnly: s.settings.ReadOnly, before: s.lasting}
	}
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

func (s *Session) transaction(autocommit bool) *table.Txn {
	if s.block.txn != nil {
		return s.block.txn
	}
	// The last block's portals have closed, so nothing refers to its transaction.
	// One of this block may still be known to the portal that committed it.
	t := &s.firstTxn
	if s.block.begun {
		t = new(table.Txn)
	}
	*t = *s.engine.Tables.Begin(isolationLevel(s.block.isolation), autocommit)
	s.block.txn, s.block.begun = t, true
	return t
}

// commitWrites commits what the block has done so far.
func (s *Session) commitWrites(ctx context.Context) error {
	t := s.block.txn
	if t == nil {
		return nil
	}
	s.block.txn = nil
	committed, err := t.Commit(ctx)
	if committed != 0 {
		s.lastCommit = committed
	}
	return err
}

func (s *Session) rollbackWrites() {
	if s.block.txn != nil {
		s.block.txn.Rollback()
		s.block.txn = nil
	}
}

// commit ends the block, whether or not it succeeds.
func (s *Session) commit(ctx context.Context) error {
	if err := s.commitWrites(ctx); err != nil {
		s.rollback()
		return err
	}
	s.leaveBlock(s.lasting)
	return nil
}

func (s *Session) rollback() {
	if s.block.kind != none {
		s.rollbackWrites()
		s.leaveBlock(s.block.before)
	}
}

func (s *Session) leaveBlock(values *settings.Values) {
	s.closePortals(0)
	s.block, s.settings, s.lasting = block{}, values, values
}

func (s *Session) endImplicit(ctx context.Context) error {
	if s.block.kind != implicit {
		return nil
	}
	return s.commit(ctx)
}

// commitEarly commits in the middle of a block, which then goes on. Its
// savepoints keep their names, but can undo only what comes next.
func (s *Session) commitEarly(ctx context.Context, running *Portal) error {
	for name, portal := range s.portals {
		if portal != running && portal.state == suspended {
			s.ClosePortal(name)
		}
	}
	if running != &s.unnamed {
		s.unnamed.close()
	}
	if err := s.commitWrites(ctx); err != nil {
		s.block.savepoints = nil
		return err
	}
	s.block.before = s.lasting
	for i := range s.block.savepoints {
		s.block.savepoints[i] = s.newSavepoint(s.block.savepoints[i].name)
	}
	return nil
}

// Fail fails the transaction block, for an error that the client is sent.
func (s *Session) Fail() {
	if s.block.kind != explicit {
		s.rollback()
		return
	}
	if s.block.failed = true; len(s.block.savepoints) == 0 {
		s.rollbackWrites() // nothing can be saved, so let the locks go now
		s.closePortals(0)
	}
}

func (s *Session) controlTransaction(ctx context.Context, statement *pg.TransactionStmt) (command string, err error) {
	switch statement.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN:
		return "BEGIN", s.begin(statement.Options)
	case pg.TransactionStmtKind_TRANS_STMT_START:
		return "START TRANSACTION", s.begin(statement.Options)
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT:
		return s.end(ctx, !s.block.failed, statement.Chain)
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return s.end(ctx, false, statement.Chain)
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		return "SAVEPOINT", s.addSavepoint(statement.SavepointName)
	case pg.TransactionStmtKind_TRANS_STMT_RELEASE:
		at, err := s.findSavepoint("RELEASE SAVEPOINT", statement.SavepointName)
		if err == nil {
			s.block.savepoints = s.block.savepoints[:at]
		}
		return "RELEASE", err
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return "ROLLBACK", s.rollbackTo(statement.SavepointName)
	}
	return "", pgerr.Unsupported("PREPARE TRANSACTION")
}

func (s *Session) begin(options []*pg.Node) error {
	if s.block.kind == explicit {
		s.warn(pgerr.New(pgerr.ActiveTransaction, "there is already a transaction in progress"))
	}
	if s.block.kind = explicit; s.block.began.IsZero() {
		s.block.began = time.Now()
	}
	return s.setModes("", options)
}

func (s *Session) end(ctx context.Context, commit, chain bool) (command string, err error) {
	ended := s.block
	if ended.kind != explicit {
		if chain {
			return "", onlyInBlock("AND CHAIN")
		}
		s.warn(errNoBlock)
	}
	if commit {
		began := time.Now()
		if command, err = "COMMIT", s.commit(ctx); ended.txn != nil {
			observe(true, time.Since(began))
		}
	} else {
		command = "ROLLBACK"
		s.rollback()
	}
	if chain && err == nil {
		s.block = block{kind: explicit, isolation: ended.isolation, readOnly: ended.readOnly, began: time.Now(), before: s.lasting}
	}
	return command, err
}

func onlyInBlock(command string) *pgerr.Error {
	return pgerr.New(pgerr.NoActiveTransaction, "%s can only be used in transaction blocks", command)
}

func (s *Session) newSavepoint(name string) savepoint {
	return savepoint{name, s.transaction(false).Savepoint(), s.settings, s.lasting, s.block.readOnly, s.runs}
}

func (s *Session) addSavepoint(name string) error {
	switch {
	case s.block.kind != explicit:
		return onlyInBlock("SAVEPOINT")
	case len(s.block.savepoints) == maxSavepoints:
		return pgerr.New(pgerr.ProgramLimitExceeded, "a transaction can have at most %d savepoints", maxSavepoints)
	}
	s.block.savepoints = append(s.block.savepoints, s.newSavepoint(name))
	return nil
}

func (s *Session) findSavepoint(command, name string) (int, error) {
	if s.block.kind != explicit {
		return 0, onlyInBlock(command)
	}
	for at, savepoint := range slices.Backward(s.block.savepoints) {
		if savepoint.name == name {
			return at, nil
		}
	}
	return 0, pgerr.New(pgerr.InvalidSavepoint, "savepoint %q does not exist", name)
}

func (s *Session) rollbackTo(name string) error {
	at, err := s.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return err
	}
	to := s.block.savepoints[at]
	s.closePortals(to.runs + 1)
	s.block.txn.RollbackTo(to.writes)
	s.settings, s.lasting = to.settings, to.lasting
	s.block.savepoints, s.block.readOnly, s.block.failed = s.block.savepoints[:at+1], to.readOnly, false
	return nil
}
