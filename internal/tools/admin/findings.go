package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/nodehttp"
)

// maxPrintedVitals keeps the table short in a large cluster.
const maxPrintedVitals = 10

// A Finding is a row of ledgerline.findings: a likely cause of slowness, which as a rule leaves the cluster healthy.
type Finding struct {
	Kind     string `json:"kind"`
	Node     *int64 `json:"node"`
	Shard    *int64 `json:"shard"`
	What     string `json:"what"`
	Remedy   string `json:"remedy"`
	Degrades bool   `json:"degrades"`
}

// Vitals is a row of ledgerline.vitals, with zeros for NULL.
type Vitals struct {
	Node       int64   `json:"node"`
	Suspected  string  `json:"suspected"`
	Statements int64   `json:"statements_per_second"`
	ReadP99    float64 `json:"read_p99_ms"`
	WriteP99   float64 `json:"write_p99_ms"`
	Stalled    float64 `json:"stalled"`
	SyncP90    float64 `json:"sync_p90_ms"`
}

const (
	findingsQuery = "SELECT kind, node, shard, what, remedy, degrades FROM ledgerline.findings"
	vitalsQuery   = `SELECT node, coalesce(suspected, ''), coalesce(statements_per_second, 0), coalesce(read_p99_ms, 0), coalesce(write_p99_ms, 0),
		coalesce(stalled, 0), coalesce(sync_p90_ms, 0) FROM ledgerline.vitals ORDER BY node`
)

// readFindings reads both views at once, since each waits for a silent node. It returns nothing of one that cannot be read:
// an older node lacks them, and the rest of the diagnosis says why a cluster does not answer.
func readFindings(ctx context.Context, nodes []nodehttp.Node) (findings []Finding, vitals []Vitals) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	var reading sync.WaitGroup
	reading.Go(func() { findings = readIfPossible[Finding](ctx, nodes, findingsQuery) })
	vitals = readIfPossible[Vitals](ctx, nodes, vitalsQuery)
	reading.Wait()
	return findings, vitals
}

func readIfPossible[Row any](ctx context.Context, nodes []nodehttp.Node, sql string) (rows []Row) {
	_ = askAmong(ctx, nodes, func(ctx context.Context, conn *pgx.Conn) (err error) {
		rows, err = query[Row](ctx, conn, sql)
		return err
	})
	return rows
}

// judgeFindings makes problems of the findings that are beyond doubt, unless a node's own report or its silence has told the same.
func (s *survey) judgeFindings() {
	for _, f := range s.Findings {
		i := slices.IndexFunc(s.Nodes, func(n Node) bool { return f.Node != nil && n.ID == *f.Node })
		told := i >= 0 && (!s.Nodes[i].Live || s.Nodes[i].State == "removed" || f.Kind == "cut link" && len(s.reports[s.Nodes[i].Address].CutLinks) > 0)
		if f.Degrades && !told {
			s.note(Degraded, f.What, f.Remedy)
		}
	}
}

// printVitals shows every node of a small cluster. Of a large one it shows the slow nodes, and those with the highest p99.
func (s Status) printVitals(w io.Writer) {
	shown := slices.Clone(s.Vitals)
	if len(shown) > maxPrintedVitals {
		slices.SortFunc(shown, func(a, b Vitals) int {
			return cmp.Or(cmp.Compare(b.Suspected, a.Suspected), cmp.Compare(max(b.ReadP99, b.WriteP99), max(a.ReadP99, a.WriteP99)))
		})
		shown = shown[:maxPrintedVitals]
	}
	ms := func(figure float64) string {
		if figure == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f ms", figure)
	}
	printTable(w, "NODE\tSTATEMENTS/S\tREAD P99\tWRITE P99\tSTALLED\tSYNC P90\tSUSPECTED", shown, func(v Vitals) []any {
		return []any{v.Node, v.Statements, ms(v.ReadP99), ms(v.WriteP99), fmt.Sprintf("%.0f%%", 100*v.Stalled), ms(v.SyncP90), cmp.Or(v.Suspected, "-")}
	})
	if len(shown) < len(s.Vitals) {
		fmt.Fprintf(w, "These are the slowest of the %d nodes in ledgerline.vitals.\n", len(s.Vitals))
	}
}

// printFindings leaves out those that are problems too.
func (s Status) printFindings(w io.Writer) {
	findings := slices.DeleteFunc(slices.Clone(s.Findings), func(f Finding) bool { return f.Degrades })
	if len(findings) > 0 {
		fmt.Fprintln(w, "\nThese may slow it down:")
	}
	for _, f := range findings {
		what := f.What
		if strings.ContainsFunc(what, func(r rune) bool { return !strconv.IsGraphic(r) }) { // a key must not steer the terminal
			what = strconv.QuoteToGraphic(what)
		}
		fmt.Fprintf(w, "\n* %s\n  %s\n", what, f.Remedy)
	}
}
