package exec

import (
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/table"
)

// This file counts a scan for pg_stat_user_tables.

func (s *scanner) countScan(node *plan.Scan) {
	s.sequential = node.Index.Primary && node.IsFull() && !node.Ordered
	if s.sequential {
		s.x.Tally.Add(node.Table, querystats.SeqScans, 1)
	} else {
		s.x.Tally.Add(node.Table, querystats.IndexScans, 1)
	}
}

// countRows counts the table's rows that the statement has read since an earlier moment. Those are not the entries of a secondary index.
func (s *scanner) countRows(since table.Work) {
	now := s.x.Statement.Work()
	rows := now.Fetches - since.Fetches
	if s.request.Index.Primary {
		rows += now.Entries - since.Entries
	}
	switch {
	case rows == 0:
	case s.sequential:
		s.x.Tally.Add(s.request.Table, querystats.SeqRows, rows)
	default:
		s.x.Tally.Add(s.request.Table, querystats.IndexRows, rows)
	}
}
