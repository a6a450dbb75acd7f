package pgcatalog

import (
	"maps"
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

// indexColumns names the columns of an index as PostgreSQL does.
func indexColumns(t *catalog.Table, index *catalog.Index) (columns []catalog.Column) {
	names := index.ColumnNames(t)
	for i, key := range index.Keys {
		columns = append(columns, catalog.Column{Name: names[i], Type: key.Expr.Type})
	}
	for _, position := range index.Included(t) {
		columns = append(columns, catalog.Column{Name: names[len(columns)], Type: t.Columns[position].Type})
	}
	return columns
}

// keyNumbers returns the attnum of each key of an index, which is 0 for an expression.
func keyNumbers(index *catalog.Index) []int {
	numbers := make([]int, len(index.Keys))
	for i, key := range index.Keys {
		if position, ok := key.Column(); ok {
			numbers[i] = position + 1
		}
	}
	return numbers
}

func attributeNumbers(positions []int) (numbers []int) {
	for _, position := range positions {
		numbers = append(numbers, position+1)
	}
	return numbers
}

func (s *snapshot) fillIndexes(w *writer) {
	const descending, nullsFirst = 1, 2 // the bits of indoption
	add := w.columns("indexrelid indrelid indnatts indnkeyatts indisunique indisprimary indisvalid indkey indcollation indclass indoption indexprs indpred " +
		"indnullsnotdistinct indimmediate indisexclusion")
	for _, r := range s.relations {
		index := r.index
		if index == nil {
			continue
		}
		var collations, classes []uint32
		var options []int
		var expressions []*expr.Expr
		for _, key := range index.Keys {
			t := s.typesByOID[key.Expr.Type.OID()]
			collations, classes = append(collations, t.collation), append(classes, choose(index.Inverted(), ginClassOID(key.Tokens, key.Expr.Type.Kind), operatorClassOf(t, key.Class)))
			options = append(options, choose(key.Order.Desc, descending, 0)|choose(key.Order.NullsFirst, nullsFirst, 0))
			if _, isColumn := key.Column(); !isColumn {
				expressions = append(expressions, key.Expr)
			}
		}
		add(r.oid, uint32(r.table.ID), len(r.columns), len(index.Keys), index.Unique && !index.Exclusion, index.Primary, s.schema.Invalid(index) == "",
			slices.Concat(keyNumbers(index), attributeNumbers(index.Included(r.table))), collations, classes, options,
			s.stored(r.table, expressions...), s.stored(r.table, index.Predicate), index.NullsNotDistinct, !index.Deferrable, index.Exclusion)
	}
}

// indexDefinition is pg_get_indexdef. It leaves out route_by, so that PostgreSQL can restore a dump.
// With a column's number, counted from 1, it returns only that column or expression.
func (s *snapshot) indexDefinition(r *relation, column int, pretty bool) string {
	index := r.index
	switch {
	case column == 0:
		table := choose(pretty, s.spell(r.table.FullName()), s.schema.Qualified(r.table.FullName()))
		return index.StandardDefinition(r.table, table, s.qualifier(), func(e *expr.Expr) string { return s.print(e, r.table, pretty) })
	case column < 0 || column > len(r.columns):
		return ""
	case column > len(index.Keys):
		return expr.QuoteIdentifier(r.table.ColumnName(index.Included(r.table)[column-1-len(index.Keys)]))
	}
	return index.Keys[column-1].Element(func(e *expr.Expr) string { return s.print(e, r.table, pretty) })
}

// indexColumnProperty is pg_index_column_has_property. It gives NULL for a property that does not apply.
func indexColumnProperty(c call) (any, error) {
	r, column := c.byOID[c.oid(0)], int(c.At(1).Int())
	if r == nil || r.index == nil || column < 1 || column > len(r.columns) {
		return nil, nil
	}
	properties := map[string]any{"returnable": !r.index.Inverted(), "orderable": false, "distance_orderable": false}
	if column <= len(r.index.Keys) && !r.index.Inverted() {
		order := r.index.Keys[column-1].Order
		maps.Copy(properties, map[string]any{
			"asc": !order.Desc, "desc": order.Desc, "nulls_first": order.NullsFirst, "nulls_last": !order.NullsFirst,
			"orderable": true, "search_array": true, "search_nulls": true,
		})
	}
	return properties[c.text(2)], nil
}
