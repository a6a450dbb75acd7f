package exec

import "ledgerline/internal/sql/plan"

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
