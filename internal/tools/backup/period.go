package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

// Indexes, views, triggers, users, privileges and counters are in no change feed. So an increment is divided into
// periods, at each time that one of its definitions has changed, and has the definitions of each period.

// To list a period takes time in proportion to the whole catalog. These bound the periods that an increment lists, and
// the definitions in all of them. The shortest periods are left out, and a restore refuses their moments.
const maxPeriods, maxListed = 256, 1_000_000

// A period is a part of an increment in which no definition has changed.
type period struct {
	After, Through int64
	// Pieces make up its definitions, with the counters as they were at its end.
	Pieces []piece
	// Counters are the positions that counters had before that, newest first.
	Counters []counter `json:",omitempty"`
}

// A piece is one definition, or a run of those of the next period in the manifest. The manifest's own follow the last period.
type piece struct {
	Definition  *definition `json:",omitempty"`
	From, Count int         `json:",omitempty"`
}

// A counter is a statement that sets a sequence as it was at some timestamp. No value that was drawn before is beyond that.
type counter struct {
	At        int64
	Statement string
}

func piecesOf(definitions, next []definition) (pieces []piece) {
	places := map[definition]int{}
	for i, d := range next {
		places[d] = i
	}
	for _, d := range definitions {
		place, found := places[d]
		last := len(pieces) - 1
		switch {
		case !found:
			pieces = append(pieces, piece{Definition: &d})
		case last >= 0 && pieces[last].Definition == nil && pieces[last].From+pieces[last].Count == place:
			pieces[last].Count++
		default:
			pieces = append(pieces, piece{From: place, Count: 1})
		}
	}
	return pieces
}

func (p period) definitions(next []definition) (definitions []definition, err error) {
	for _, part := range p.Pieces {
		switch {
		case part.Definition != nil:
			definitions = append(definitions, *part.Definition)
		case part.From < 0 || part.Count < 0 || part.Count > len(next)-part.From:
			return nil, fmt.Errorf("the manifest's period up to %d is damaged", p.Through)
		default:
			definitions = append(definitions, next[part.From:part.From+part.Count]...)
		}
	}
	return definitions, nil
}

// longestPeriods divides the time between two timestamps at some others, and returns the last period and the longest, newest first.
func longestPeriods(after, through int64, changes []int64, limit int) (periods []period) {
	for _, at := range append(changes, through) {
		if after < at && at <= through {
			periods, after = append(periods, period{After: after, Through: at}), at
		}
	}
	if len(periods) > limit {
		slices.SortFunc(periods[:len(periods)-1], func(p, q period) int { return cmp.Compare(p.Through-p.After, q.Through-q.After) })
		periods = periods[len(periods)-limit:]
	}
	slices.SortFunc(periods, func(p, q period) int { return cmp.Compare(q.Through, p.Through) })
	return periods
}

// addPeriods gives an increment its periods. One that is Cut ends with the last of them, and gets its definitions.
func (c *cluster) addPeriods(ctx context.Context, m, previous *manifest) error {
	var changes []int64
	if err := c.scanJSON(ctx, fmt.Sprintf("SELECT ledgerline.definition_changes_since(%d)", m.After), &changes); err != nil {
		return err
	}
	next, periods := m.Definitions, longestPeriods(m.After, m.Snapshot, changes, min(maxPeriods, 1+maxListed/(1+len(m.Definitions))))
	if m.Cut {
		m.endAt(m.After)
		m.Definitions = previous.Definitions
	}
	for _, p := range periods {
		definitions, err := c.listPeriod(ctx, m.After, &p)
		if isRefusal(err) { // which no later run could mend
			fmt.Fprintf(c.Progress, "The backup does not cover the moments from %d to %d: %v\n", p.After, p.Through, err)
			continue
		} else if err != nil {
			return err
		}
		if !hasTablesOf(definitions, previous) { // a change is dated before it is published, so the increment may not have ended there
			continue
		}
		if m.Cut && m.Periods == nil {
			m.endAt(p.Through)
			m.Definitions, next = definitions, definitions
		}
		p.Pieces, next = piecesOf(definitions, next), definitions
		m.Periods = append(m.Periods, p)
	}
	return nil
}

// listPeriod returns a period's definitions, and gives it its Counters.
func (c *cluster) listPeriod(ctx context.Context, previous int64, p *period) (definitions []definition, err error) {
	type row struct {
		definition
		Until int64
	}
	var rows []row
	err = c.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) (err error) {
		rows, err = collect[row](ctx, conn, fmt.Sprintf("SELECT * FROM ledgerline.definitions_between(%d, %d, %d)", previous, p.After, p.Through))
		return err
	})
	for _, r := range rows {
		if r.Until == 0 {
			definitions = append(definitions, r.definition)
		} else {
			p.Counters = append(p.Counters, counter{r.Until, r.Statement})
		}
	}
	return definitions, err
}

// hasTablesOf reports whether the rows of a manifest's tables fit the tables among some definitions.
func hasTablesOf(definitions []definition, m *manifest) bool {
	shapes := map[[2]string]bool{}
	for _, d := range definitions {
		shapes[[2]string{d.Name, d.Shape}] = true
	}
	return !slices.ContainsFunc(m.Definitions, func(d definition) bool {
		return d.Kind == "table" && d.Shape != "" && !shapes[[2]string{d.Name, d.Shape}]
	})
}

// definitionsAt returns the definitions of a timestamp that the chain's last link covers.
func (c chain) definitionsAt(timestamp int64) ([]definition, error) {
	last := c[len(c)-1]
	switch {
	case timestamp == last.Snapshot:
		return last.Definitions, nil
	case timestamp == last.After:
		return c[len(c)-2].Definitions, nil
	case !last.Recorded: // an earlier release kept no periods, so the first record after the moment is the link itself
		counters := slices.Clone(last.Setbacks)
		slices.Reverse(counters)
		return withCounters(last.Definitions, counters, timestamp), nil
	}
	definitions, before, after := last.Definitions, last.After, last.Snapshot
	for _, p := range last.Periods {
		var err error
		if definitions, err = p.definitions(definitions); err != nil {
			return nil, err
		}
		if p.Through < timestamp {
			before = p.Through
			break
		}
		if p.After < timestamp {
			return withCounters(definitions, p.Counters, timestamp), nil
		}
		after = p.After + 1
	}
	return nil, fmt.Errorf("the backup does not cover that moment, as it lacks the definitions of that time; give --at %d for a moment before it, or --at %d for one after it", before, after)
}

// withCounters sets each sequence by its first counter from a timestamp on. The counters come newest first.
func withCounters(definitions []definition, counters []counter, timestamp int64) []definition {
	first := map[string]definition{}
	for _, c := range counters {
		prefix := entering.FindString(c.Statement)
		if call := setvalCall.FindStringSubmatch(c.Statement[len(prefix):]); call != nil && c.At >= timestamp {
			first[prefix+call[1]] = definition{Kind: "counter", Statement: c.Statement}
		}
	}
	definitions, end := slices.Clone(definitions), len((&manifest{Definitions: definitions}).beforeRows())
	for i, d := range definitions { // before any materialized view can read a sequence
		if d.Kind == "sequence" || d.Kind == "counter" {
			end = max(end, i+1)
		}
	}
	byStatement := func(a, b definition) int { return cmp.Compare(a.Statement, b.Statement) }
	return slices.Insert(definitions, end, slices.SortedFunc(maps.Values(first), byStatement)...)
}
