// Package admin reports on a running cluster for its operator. It reads the
// views of the schema ledgerline as any client can, so whatever it shows is
// also there for a script that speaks SQL.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/jackc/pgx/v5"
)

// nodeTimeout is how long one node has to answer before the next is asked.
const nodeTimeout = 10 * time.Second

// ask calls read with a connection to one node after another, until it succeeds.
func ask(ctx context.Context, dsns []string, read func(context.Context, *pgx.Conn) error) error {
	try := func(dsn string) error {
		ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
		defer cancel()
		conn, err := pgx.Connect(ctx, dsn)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		return read(ctx, conn)
	}
	failures := errors.New("no node answered")
	for _, dsn := range dsns {
		err := try(dsn)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// query returns a query's rows, each column in the field at its position.
func query[Row any](ctx context.Context, conn *pgx.Conn, sql string) ([]Row, error) {
	rows, _ := conn.Query(ctx, sql)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Row])
}

// printTable prints a line for each row, whose cells tabs separate.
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
