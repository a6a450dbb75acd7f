// Package admin reports on a running cluster for its operator. It reads the
// views of the schema ledgerline as any client can, so whatever it shows is
// also there for a script that speaks SQL.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/tools/nodehttp"
)

// nodeTimeout is how long one node has to answer before the next is asked.
const nodeTimeout = 10 * time.Second

func nodesOf(dsns []string) (nodes []nodehttp.Node) {
	for _, dsn := range dsns {
		nodes = append(nodes, nodehttp.Node{DSN: dsn})
	}
	return nodes
}

// ask calls read with a connection to one node after another, until one answers. A refusal is an
// answer too, unless it says that this node is in trouble.
func ask(ctx context.Context, dsns []string, read func(context.Context, *pgx.Conn) error) error {
	return askAmong(ctx, nodesOf(dsns), read)
}

func askAmong(ctx context.Context, nodes []nodehttp.Node, read func(context.Context, *pgx.Conn) error) error {
	try := func(node nodehttp.Node) error {
		ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
		defer cancel()
		conn, err := node.Connect(ctx)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		return read(ctx, conn)
	}
	failures := errNoAnswer
	for _, node := range nodes {
		err := try(node)
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && !Transient(err) {
			return errors.New(strings.Join(strings.Fields(refusal.Message+". "+refusal.Detail+" "+refusal.Hint), " "))
		} else if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

var errNoAnswer = errors.New("no node answered")

// Transient reports whether an error may not recur at another node, or a little later.
func Transient(err error) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	// The classes are connection exception, transaction rollback, insufficient resources and operator intervention.
	return !ok || slices.Contains([]string{"08", "40", "53", "57"}, refusal.Code[:2])
}

// query returns a query's rows, with each column scanned into the struct field at the same position.
func query[Row any](ctx context.Context, conn *pgx.Conn, sql string) ([]Row, error) {
	rows, _ := conn.Query(ctx, sql)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Row])
}

// printTable prints the header and one line for each row, in aligned columns.
func printTable[Row any](w io.Writer, header string, rows []Row, cells func(Row) []any) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	for _, row := range rows {
		var texts []string
		for _, cell := range cells(row) {
			texts = append(texts, fmt.Sprint(cell))
		}
		fmt.Fprintln(table, strings.Join(texts, "\t"))
	}
	_ = table.Flush()
}
