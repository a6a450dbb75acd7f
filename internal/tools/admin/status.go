package admin

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/nodehttp"
)

// A Status is the state of a cluster, as one of its nodes sees it.
type Status struct {
	Health   Health    `json:"health"` // Diagnose sets this and the next three
	Problems []Problem `json:"problems"`
	Findings []Finding `json:"findings"`
	Vitals   []Vitals  `json:"vitals"`
	Nodes    []Node    `json:"nodes"`
	Shards   []Shard   `json:"shards"`
	Jobs     []Job     `json:"active_jobs"`
}

// A Shard is a row of ledgerline.shards.
type Shard struct {
	ID       int64   `json:"id"`
	Leader   int64   `json:"leader"` // zero if it has none
	Replicas []int64 `json:"replicas"`
	Bytes    int64   `json:"bytes"`
}

// ReadStatus asks the first node that answers.
func ReadStatus(ctx context.Context, dsns []string) (Status, error) {
	return readStatus(ctx, nodesOf(dsns))
}

func readStatus(ctx context.Context, nodes []nodehttp.Node) (s Status, err error) {
	err = askAmong(ctx, nodes, func(ctx context.Context, conn *pgx.Conn) (err error) {
		if s.Nodes, err = query[Node](ctx, conn, nodesQuery+" ORDER BY id"); err != nil {
			return err
		}
		const shards = "SELECT id, coalesce(leader, 0), replicas, coalesce(bytes, 0) FROM ledgerline.shards ORDER BY id"
		if s.Shards, err = query[Shard](ctx, conn, shards); err != nil {
			return err
		}
		s.Jobs, err = query[Job](ctx, conn, jobsQuery)
		return err
	})
	s.Jobs = slices.DeleteFunc(s.Jobs, func(j Job) bool { return !j.Active() })
	return s, err
}

// Print writes the status for people to read.
func (s Status) Print(w io.Writer) {
	if s.Nodes != nil {
		s.printViews(w)
		fmt.Fprintln(w)
	}
	if len(s.Vitals) > 0 {
		s.printVitals(w)
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "The cluster is %s.\n", s.Health)
	for _, problem := range s.Problems {
		fmt.Fprintf(w, "\n* %s\n", strings.ReplaceAll(problem.What, "\n", "\n  "))
		for _, remedy := range problem.Remedies {
			fmt.Fprintf(w, "  %s\n", strings.ReplaceAll(remedy, "\n", "\n      "))
		}
	}
	s.printFindings(w)
}

func (s Status) printViews(w io.Writer) {
	shardsLed, hosts, bytes := map[int64]int{}, map[int64]int{}, map[int64]int64{}
	var total int64
	for _, shard := range s.Shards {
		shardsLed[shard.Leader]++
		total += shard.Bytes
		for _, id := range shard.Replicas {
			hosts[id]++
			bytes[id] += shard.Bytes
		}
	}
	var live, members int
	printTable(w, "NODE\tADDRESS\tZONE\tSTATE\tSCHEMA\tREPLICAS\tMOVING\tLEADS\tDATA", s.Nodes, func(n Node) []any {
		if n.State != "removed" {
			members++
			if n.Live {
				live++
			}
		}
		return []any{n.ID, n.Address, n.Zone, n.describe(), n.SchemaVersion, hosts[n.ID], n.Moving, shardsLed[n.ID], humanize.Bytes(uint64(bytes[n.ID]))}
	})
	fmt.Fprintf(w, "\n%d of %d nodes are live. %d of %d shards have a leader. Their files hold %s, without the latest writes.\n",
		live, members, len(s.Shards)-shardsLed[0], len(s.Shards), humanize.Bytes(uint64(total)))
	if len(s.Jobs) > 0 {
		fmt.Fprintln(w)
		PrintJobs(w, s.Jobs)
	}
}
