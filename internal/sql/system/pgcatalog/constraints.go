package pgcatalog

import (
	"cmp"
	"fmt"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

// The values of pg_constraint.contype.
const (
	checkConstraint     = "c"
	foreignConstraint   = "f"
	primaryConstraint   = "p"
	uniqueConstraint    = "u"
	exclusionConstraint = "x"
)

// A constraint is a row of pg_constraint.
type constraint struct {
	oid                 uint32
	name, kind, comment string
	on                  *relation
	columns             []int // their attnums
	notValid            bool

	check  *expr.Expr
	index  *catalog.Index // of a foreign key, the one that it refers to
	key    *catalog.ForeignKey
	parent *catalog.Table
}

func (s *snapshot) addConstraints(r *relation) {
	add := func(c constraint) {
		c.on = r
		if c.oid == 0 {
			c.oid = s.deriveOID(fmt.Sprint("constraint ", r.oid, " ", c.name))
		}
		r.constraints, s.constraints[c.oid] = append(r.constraints, &c), &c
	}
	for _, index := range r.table.Indexes {
		if index.Constraint && index.State.Reads() {
			add(constraint{name: index.Name, comment: index.ConstraintComment, kind: choose(index.Primary, primaryConstraint, choose(index.Exclusion, exclusionConstraint, uniqueConstraint)), columns: keyNumbers(index), index: index})
		}
	}
	for _, check := range r.table.Checks {
		if check.State.Public() && !check.NotNull {
			add(constraint{name: check.Name, comment: check.Comment, kind: checkConstraint, columns: attributeNumbers(check.Expr.Columns()), notValid: check.State == catalog.NotValid, check: check.Expr})
		}
	}
	for i := range r.table.ForeignKeys {
		key := s.schema.Reported(r.table.ForeignKeys[i])
		if parent := s.schema.TableByID(key.Parent); key.State.Public() && parent != nil && s.user.Privileges(s.schema, parent) != 0 {
			add(constraint{
				oid: uint32(key.ID), name: key.Name, comment: key.Comment, kind: foreignConstraint, columns: attributeNumbers(key.Columns),
				notValid: key.State == catalog.NotValid, index: cmp.Or(key.MadeOn(parent)...), key: key, parent: parent,
			})
		}
	}
}

// hasTriggers is also true where PostgreSQL would have those of a foreign key. Clients look for keys only on such tables.
func (s *snapshot) hasTriggers(r *relation) bool {
	return r.kind == tableKind && r.table != nil && (len(r.table.Triggers)+len(r.table.ForeignKeys) > 0 || s.schema.IsReferenced(r.table.ID))
}

// count returns how many constraints of a kind a relation has.
func (r *relation) count(kind string) (n int) {
	for _, c := range r.constraints {
		n += choose(c.kind == kind, 1, 0)
	}
	return n
}

func (c *constraint) indexOID() uint32 {
	if c.index == nil {
		return 0
	}
	return uint32(c.index.ID)
}

func (s *snapshot) fillConstraints(w *writer) {
	add := w.columns("oid connamespace conname contype convalidated conrelid conindid connoinherit conkey conbin " +
		"condeferrable condeferred confrelid confkey confdelsetcols confupdtype confdeltype confmatchtype")
	for _, r := range s.relations {
		for _, c := range r.constraints {
			key, match := &catalog.ForeignKey{OnUpdate: " ", OnDelete: " "}, " "
			if c.key != nil {
				key, match = c.key, choose(c.key.MatchFull, "f", "s")
			} else if c.index != nil {
				key.Deferrable, key.InitiallyDeferred = c.index.Deferrable, c.index.InitiallyDeferred
			}
			add(c.oid, r.namespace, c.name, c.kind, !c.notValid, r.oid, c.indexOID(), c.check == nil, c.columns, s.stored(r.table, c.check),
				key.Deferrable, key.InitiallyDeferred, uint32(key.Parent), attributeNumbers(key.ParentColumns), attributeNumbers(key.Cleared),
				string(key.OnUpdate), string(key.OnDelete), match)
		}
	}
}

func (c *constraint) addDependencies(add func(...any)) {
	for _, column := range c.columns {
		add(constraintClass, c.oid, 0, relationClass, c.on.oid, column, automaticDependency)
	}
	if c.key != nil {
		for _, position := range c.key.ParentColumns {
			add(constraintClass, c.oid, 0, relationClass, uint32(c.key.Parent), position+1, normalDependency)
		}
		add(constraintClass, c.oid, 0, relationClass, c.indexOID(), 0, normalDependency)
	}
	if c.index != nil && c.key == nil {
		add(relationClass, c.indexOID(), 0, constraintClass, c.oid, 0, internalDependency)
	}
}

// constraintDefinition is pg_get_constraintdef.
func (s *snapshot) constraintDefinition(c *constraint, pretty bool) (text string) {
	print := func(e *expr.Expr) string { return s.print(e, c.on.table, pretty) }
	switch c.kind {
	case checkConstraint:
		text = "CHECK (" + print(c.check) + ")"
	case foreignConstraint:
		return c.key.Definition(c.on.table, c.parent, s.spell(c.parent.FullName()))
	default:
		text = c.index.ConstraintDefinition(c.on.table, "", print)
	}
	return text + choose(c.notValid, " NOT VALID", "")
}
