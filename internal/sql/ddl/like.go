package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

// The options of LIKE, as PostgreSQL's parser numbers them.
const likeComments, likeConstraints, likeDefaults, likeGenerated, likeIdentity, likeIndexes = 1 << 0, 1 << 2, 1 << 3, 1 << 4, 1 << 5, 1 << 6

// addLike copies another table's columns, and what else the clause includes.
func (b *tableBuilder) addLike(clause *pg.TableLikeClause) error {
	source, err := b.Options.Table(b.Schema(), clause.Relation)
	if err != nil {
		return err
	}
	t, slots := b.table, make([]int, len(source.Columns))
	for slot, column := range source.Columns {
		if !column.Hidden {
			slots[slot], t.Columns = len(t.Columns), append(t.Columns, b.likeColumn(source, slot, clause.Options))
		}
	}
	if err := checkColumnTypes(t.Columns...); err != nil { // the source may be a materialized view
		return err
	}
	moved := func(e *expr.Expr) *expr.Expr {
		return e.Revised(b.binder.Revision).Rewrite(func(part *expr.Expr) *expr.Expr {
			if part.Op == expr.Column {
				return expr.NewColumn(slots[part.Index], part.Type)
			}
			return nil
		})
	}
	for slot, column := range source.Columns {
		if column.Generated != nil && clause.Options&likeGenerated != 0 {
			t.Columns[slots[slot]].Generated = moved(column.Generated)
		}
	}
	for _, check := range source.Checks {
		if clause.Options&likeConstraints != 0 && check.State.Public() {
			t.Checks = append(t.Checks, catalog.Check{Name: check.Name, Expr: moved(check.Expr), Comment: likeComment(check.Comment, clause.Options)})
		}
	}
	for _, ix := range source.Indexes {
		if clause.Options&likeIndexes == 0 || !ix.State.Reads() || ix.Replaces != 0 || ix.Primary && !ix.Constraint {
			continue
		}
		copied := &catalog.Index{
			Keys: slices.Clone(ix.Keys), Predicate: moved(ix.Predicate), Unique: ix.Unique, UniqueOptions: ix.UniqueOptions, Constraint: ix.Constraint,
			Routing: ix.Routing, BucketWidth: ix.BucketWidth, Comment: likeComment(ix.Comment, clause.Options),
		}
		for i := range copied.Keys {
			copied.Keys[i].Expr = moved(copied.Keys[i].Expr)
		}
		for _, slot := range ix.Included(source) {
			copied.Include = append(copied.Include, slots[slot])
		}
		if !ix.Primary {
			copied.MarkCurrent()
			t.Indexes = append(t.Indexes, copied)
		} else if err := b.setPrimaryKey(copied); err != nil {
			return err
		}
	}
	return nil
}

func likeComment(comment string, options uint32) string {
	if options&likeComments == 0 {
		return ""
	}
	return comment
}

func (b *tableBuilder) likeColumn(source *catalog.Table, slot int, options uint32) catalog.Column {
	from := source.Columns[slot]
	column := catalog.Column{Name: from.Name, Type: from.Type, Collation: from.Collation, NotNull: from.NotNull, Comment: likeComment(from.Comment, options)}
	switch {
	case from.Identity != catalog.NoIdentity && options&likeIdentity != 0:
		sequence := *from.Sequence
		sequence.ID, sequence.Name, sequence.Granted = 0, "", b.newSequenceACL(b.table.Namespace)
		column.Identity, column.Sequence = from.Identity, &sequence
	case from.Identity != catalog.NoIdentity, options&likeDefaults == 0:
	case from.Sequence != nil: // the two tables share it
		detached := source.Clone()
		detached.DetachSequence(slot)
		column.Default = detached.Columns[slot].Default
		b.Edit.Touch(source.ID)
	default:
		column.Default, column.Written = from.Default, from.Written
	}
	return column
}
