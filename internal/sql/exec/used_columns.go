package exec

import (
	"slices"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
)

// openModify opens an UPDATE or a DELETE, whose scan reads all columns whichever it uses.
func (x *Execution) openModify(node *plan.Modify) (operator, error) {
	opened, err := x.modify(node)
	if m, ok := opened.(*modifier); ok && err == nil {
		m.request.User = m
	}
	return opened, err
}

// UsedColumns implements table.ColumnUser.
func (m *modifier) UsedColumns() []int {
	p, used := m.x.top().plan, m.node.Condition.Columns()
	for _, set := range m.node.Set {
		used = append(used, set.Value.Columns()...)
	}
	switch returning, _ := p.Root.(*plan.Project); {
	case p.Copy == nil && p.Root == plan.Node(m.node):
		for slot := range p.Columns {
			used = append(used, slot)
		}
	case returning != nil && returning.Input == plan.Node(m.node):
		for _, e := range returning.Exprs {
			used = append(used, e.Columns()...)
		}
	default:
		return m.node.Scan.Columns
	}
	return used
}

// MayCopy implements table.ColumnUser. A write that returns nothing and calls nothing stores values only in the columns that it assigns.
func (m *modifier) MayCopy(slot int) bool {
	p := m.x.top().plan
	return p.Root != plan.Node(m.node) || m.x.top().returns || len(p.Routines) > 0 ||
		slices.ContainsFunc(m.node.Set, func(set logical.Assignment) bool { return set.Slot != slot })
}
