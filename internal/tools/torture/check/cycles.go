package check

import (
	"slices"

	"ledgerline/internal/tools/torture/history"
)

// An edge says that its source must come before to.
type edge struct {
	to   *transaction
	anti bool // the source read a version that to replaced
}

// A graph holds the edges from each transaction, by its number.
type graph map[int][]edge

// checkCycles looks for the cycles of dependencies that each level forbids
// (Adya, 1999; for snapshot isolation, Fekete and others, 2005).
func (c *checker) checkCycles() {
	g := c.dependencies()
	levels := []struct {
		level   history.Level
		follows func(from vertex, e edge) bool
	}{
		// Every level forbids a cycle of write and read dependencies (G1c).
		{history.ReadCommitted, func(_ vertex, e edge) bool { return !e.anti }},
		// Snapshot isolation allows only cycles with two consecutive anti-dependencies. An
		// autocommit statement has a single snapshot at any level.
		{history.RepeatableRead, func(from vertex, e edge) bool {
			return !e.anti || !from.byAnti && (from.Level != history.ReadCommitted || !from.Block)
		}},
		{history.Serializable, func(from vertex, _ edge) bool { return from.Level == history.Serializable }},
	}
	for _, rule := range levels {
		if cycle := g.findCycle(c.transactions, rule.follows); cycle != nil {
			c.report("cycle", "%s forbids %v", rule.level, cycle)
		}
	}
}

func (c *checker) dependencies() graph {
	g := graph{}
	add := func(from, to *transaction, anti bool) {
		if from != to && from.committed && to.committed {
			g[from.number] = append(g[from.number], edge{to, anti})
		}
	}
	for _, k := range c.sortedKeys() {
		for _, l := range k.lives {
			for place, w := range l.writes {
				if next := l.after(place + 1); next != nil {
					add(w.by, next.by, false)
				}
			}
		}
		for _, s := range k.observations {
			if !s.read {
				continue
			}
			if w := k.lastWrite(s.log); w != nil {
				add(w.by, s.by, false)
			}
			if next := k.replacement(s); next != nil {
				add(s.by, next.by, true)
			}
		}
	}
	return g
}

// replacement returns a write that came after what a read saw. A read that found no row has no
// log to order it by, so commit timestamps order it instead.
func (k *key) replacement(s observation) (next *write) {
	if l := k.lives[s.log.Life()]; l != nil {
		return l.after(len(s.log.Tokens()))
	}
	for _, l := range k.lives {
		if s.snapshot == 0 || len(l.writes) == 0 {
			continue
		}
		if insertion := l.writes[0]; insertion.by.Commit > s.snapshot && (next == nil || insertion.by.Commit < next.by.Commit) {
			next = insertion
		}
	}
	return next
}

// A vertex is a transaction, and the kind of edge by which a path reached it.
type vertex struct {
	*transaction
	byAnti bool
}

// A vertexID holds no address, which a large map in the simulation cannot have in its keys.
type vertexID struct {
	number int
	byAnti bool
}

func (v vertex) id() vertexID { return vertexID{v.number, v.byAnti} }

func (g graph) findCycle(all []*transaction, follows func(vertex, edge) bool) []vertex {
	var path []vertex
	onPath, done := map[vertexID]bool{}, map[vertexID]bool{}
	var visit func(v vertex) []vertex
	visit = func(v vertex) []vertex {
		if onPath[v.id()] {
			return path[slices.Index(path, v):]
		}
		if done[v.id()] {
			return nil
		}
		path, onPath[v.id()] = append(path, v), true
		for _, e := range g[v.number] {
			if !follows(v, e) {
				continue
			}
			if cycle := visit(vertex{e.to, e.anti}); cycle != nil {
				return cycle
			}
		}
		path, onPath[v.id()], done[v.id()] = path[:len(path)-1], false, true
		return nil
	}
	for _, t := range all {
		if cycle := visit(vertex{t, false}); cycle != nil {
			return cycle
		}
	}
	return nil
}
