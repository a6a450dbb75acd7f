package table

import (
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
)

// ValidateReference is Txn.ValidateReference, for the rows that are committed now in a range of hashes.
func (db *DB) ValidateReference(ctx context.Context, child *catalog.Table, key base.IndexID, hashes hashspace.Range, step func(rows int) error) error {
	t := db.Begin(txn.ReadCommitted, false)
	defer t.Rollback()
	return t.validateReference(ctx, child, key, &hashes, step)
}

// ValidateReference fails if a row, committed or the transaction's own, violates one of its table's foreign keys.
func (t *Txn) ValidateReference(ctx context.Context, child *catalog.Table, key base.IndexID) error {
	return t.validateReference(ctx, child, key, nil, func(int) error { return nil })
}

// validateReference reads both tables at one snapshot. It calls step with each number of rows that it
// has checked, and stops if that fails.
func (t *Txn) validateReference(ctx context.Context, child *catalog.Table, key base.IndexID, hashes *hashspace.Range, step func(rows int) error) error {
	parents, fk, err := t.beginSearch(ctx, child, key)
	if err != nil {
		return err
	}
	if parents == nil {
		return pgerr.New(pgerr.CannotConnectNow, "this node does not have the foreign key yet")
	}
	defer parents.reader.Rollback()
	children := *parents
	children.onlyHashes = hashes
	rows, err := children.Scan(&Scan{Table: fk.child.Table, Index: fk.child.Primary.Index, Ranges: []Range{{}}, Columns: fk.Columns})
	if err != nil {
		return err
	}
	defer rows.Close()
	for more := true; more; {
		var values []keyValue
		passed := 0
		for ; passed < maxBatch; passed++ {
			row, err := rows.Next(ctx)
			if err != nil {
				return err
			}
			if row == nil {
				more = false
				break
			}
			if value := fk.referredTo(row.Values); !value.hasNull() {
				values = append(values, value)
			} else if err := fk.checkNulls(value); err != nil {
				return err
			}
		}
		if err := parents.requireParents(ctx, fk, values); err != nil {
			return err
		}
		if err := step(passed); err != nil {
			return err
		}
	}
	return nil
}

// requireParents fails unless the statement sees a row of the parent for each value.
func (s *Statement) requireParents(ctx context.Context, fk *foreignKey, values []keyValue) error {
	found := map[string]bool{}
	err := s.eachParent(ctx, fk, values, false, func(encoded []byte, _ *Row) error {
		found[string(encoded)] = true
		return nil
	})
	for i := 0; i < len(values) && err == nil; i++ {
		if !found[string(fk.encode(fk.index, values[i]))] {
			err = fk.errNoParent(values[i])
		}
	}
	return err
}

// eachParent visits the rows of the parent that the statement sees under some keys. whole is as in a Scan.
func (s *Statement) eachParent(ctx context.Context, fk *foreignKey, values []keyValue, whole bool, visit func(encoded []byte, row *Row) error) error {
	if fk.suspect {
		return catalog.ErrSuspect(fk.index.Index)
	}
	order := make([]int, len(fk.index.Keys))
	for i, field := range fk.index.Keys {
		order[i] = slices.Index(fk.ParentColumns, field.Expr.Index)
	}
	scan := &Scan{Table: fk.parent.Table, Index: fk.index.Index, Columns: fk.ParentColumns, Whole: whole}
	for _, value := range values {
		scan.Ranges = append(scan.Ranges, Range{Equal: pick(value, order)})
	}
	rows, err := s.Scan(scan)
	if err != nil {
		return err
	}
	defer rows.Close()
	for {
		row, err := rows.Next(ctx)
		if row == nil || err != nil {
			return err
		}
		if err := visit(fk.encode(fk.index, pick(row.Values, fk.ParentColumns)), row); err != nil {
			return err
		}
	}
}
