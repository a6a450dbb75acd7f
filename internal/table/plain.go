package table

import (
	"cmp"
	"context"
	"slices"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
)

// A transaction is plain while it has no DDL, imported snapshot or lost lock, and the schema is the one that it began
// under. Its rows and locks then have nothing to follow, and its commit has nothing to compare. This file has that
// test, and the three calls that a statement, a commit and a derivation make when the test fails.
//
// The test only saves work: each of those calls must do nothing for a plain transaction. The fault switch
// table.never-plain makes them for every transaction, so that tests can compare the two.

// IsPlain reports whether the transaction is plain, as far as its statements and its commit have seen the schema.
func (t *Txn) IsPlain() bool {
	return !t.leftPlainPath && t.ddl == nil && !t.imported && !t.recovery.due && !fault.On("table.never-plain")
}

// staysPlain is IsPlain for a statement or a commit that has taken a published schema. A transaction that has failed
// the test once is never plain again, since ROLLBACK TO leaves traces of the DDL that it undoes.
func (t *Txn) staysPlain(published *catalog.Schema) bool {
	// DDL that visits rows opens their table under a private definition, even if that DDL then fails.
	isPrivate := func(rows *writeset.Table) bool { return rows.Table.Table != published.TableByID(rows.ID) }
	t.leftPlainPath = !t.IsPlain() || published != t.first.schema || slices.ContainsFunc(t.buffer.Tables(), isPrivate)
	if invariant.Enabled && !t.leftPlainPath && len(t.retiredBy(published)) > 0 {
		invariant.Violated("schema version %d has retired an index of a transaction that began under it", published.Version)
	}
	return !t.leftPlainPath
}

// catchUp ends the start of a statement whose transaction is not plain. It adds the transaction's DDL to the
// statement's schema, and takes the transaction's rows and locks to that schema. newSchema says that the previous
// statement had another published schema.
func (s *Statement) catchUp(ctx context.Context, newSchema, catalogOnly bool) (_ *Statement, err error) {
	t := s.txn
	if s.schema, err = t.Schema(t.hold.Schema); err != nil {
		return nil, err
	}
	s.noteSchemaBeforeWrites()
	if newSchema || s.schema != t.used.firstWrittenUnder { // to follow a schema cannot be undone
		if err := t.AwaitConfirmation(ctx); err != nil {
			return nil, err
		}
	}
	if err := t.followIndexes(ctx, s.schema); err != nil {
		return s, err
	}
	t.noteLapsedChecks(s.schema)
	if err := t.fillOwnRows(ctx, s.schema); err != nil || catalogOnly {
		return s, err
	}
	return s, s.restoreLocks(ctx)
}

// confirmOwnDDL comes before the commit of a transaction that is not plain. It checks the locks in the indexes and the
// tables that the transaction's own DDL removes.
func (t *Txn) confirmOwnDDL(ctx context.Context) error {
	if err := t.leaveOwnRetired(ctx); err != nil {
		return err
	}
	return t.confirmReplaced(ctx)
}

// definitionFor returns the definition under which a table's rows commit, or nil if none of them do. Even the schema
// that a transaction began under may have a change under way, which the commit must wait for or fill columns for.
func (d *derivation) definitionFor(buffered *writeset.Table) (*codec.Table, error) {
	if !d.plain || buffered.Target != nil || len(d.schema.Reservers()) > 0 {
		return d.reconcile(buffered)
	}
	if buffered.Rows() == 0 {
		return nil, nil
	}
	return d.current(buffered)
}

// reconcile is definitionFor when a table may have changed since its rows were written. It fails, or brings the rows up to date.
func (d *derivation) reconcile(buffered *writeset.Table) (*codec.Table, error) {
	if d.rewrittenIn(d.schema, buffered) != nil {
		return nil, errRewritten
	}
	if buffered.Rows() == 0 || d.replacedByItself(buffered.Primary.ID) {
		return nil, nil
	}
	table, err := d.current(buffered)
	if err != nil {
		return nil, err
	}
	return table, cmp.Or(d.addStragglerChecks(buffered), d.checkFiredAll(d.schema, buffered), d.awaitProtection(buffered, table),
		d.awaitColumns(buffered, table), d.bringUpToDate(buffered, table))
}
