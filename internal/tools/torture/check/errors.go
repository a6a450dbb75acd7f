package check

import "ledgerline/internal/tools/torture/history"

// checkErrors requires that every error is documented, and that none can have been caused by
// an index change or a split.
func (c *checker) checkErrors() {
	for _, t := range c.Transactions {
		f := t.Failure
		if f == nil {
			continue
		}
		c.requireDocumented(f, t)
		switch {
		case f.Code == "23505" && !c.mayExist(f.Constraint, t.Span):
			c.report("refused", "%v was refused by %s, which was not readable then", t, f.Constraint)
		case conflict(f) && t.Block && t.Level != history.ReadCommitted && onlyReads(t):
			c.report("refused", "%v only read, and met a conflict", t)
		case t.Return <= c.FaultFreeUntil && !causedByTraffic(t):
			c.report("refused", "%v failed while nothing but index changes went on", t)
		case t.Return <= c.SplitsOnlyUntil && !causedByTraffic(t):
			c.report("refused", "%v failed while nothing but index changes and splits went on", t)
		}
	}
}

func conflict(f *history.Failure) bool { return f.Code == "40001" || f.Code == "40P01" }

// causedByTraffic reports whether the traffic alone can explain a transaction's failure.
func causedByTraffic(t *history.Transaction) bool {
	return t.Failure.Code == "23505" || !t.Private && (conflict(t.Failure) || t.Failure.Code == "72000")
}

func onlyReads(t *history.Transaction) bool {
	for _, step := range t.Steps {
		if step.Kind != history.Read {
			return false
		}
	}
	return true
}

func (c *checker) requireDocumented(f *history.Failure, request any) {
	if !f.Documented() {
		c.report(f.Check(), "%v got the undocumented %v", request, f)
	}
}
