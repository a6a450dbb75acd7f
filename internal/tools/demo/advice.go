package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/jackc/pgx/v5"
)

// This file has the steps before and after the build: to find the slow query and its index, and to see the gain.

// The queries of the market's pages. Each takes an order's number, seller or buyer.
const (
	orderPage  = "SELECT * FROM orders WHERE order_id = $1"
	sellerPage = "SELECT * FROM orders WHERE seller_id = $1 ORDER BY created_at DESC LIMIT 20"
	buyerPage  = "SELECT * FROM orders WHERE buyer_id = $1"
)

// visitsPerNode keeps the scans that the buyer's page needs to a few seconds.
const visitsPerNode = 8

// browse visits the pages of the same few orders through every node, prints what pg_stat_statements
// says of that, and returns the mean time of the buyer's page.
func browse(ctx context.Context, admin *pgx.Conn, dsns []string, out io.Writer) (buyerMillis float64, err error) {
	if _, err := admin.Exec(ctx, "SELECT pg_stat_statements_reset()"); err != nil {
		return 0, err
	}
	for _, dsn := range dsns {
		if err := withConnection(ctx, dsn, func(conn *pgx.Conn) error { return visit(ctx, conn) }); err != nil {
			return 0, err
		}
	}
	const costliest = "SELECT calls, mean_exec_time, query FROM pg_stat_statements\n    WHERE query LIKE 'SELECT * FROM orders%' ORDER BY total_exec_time DESC"
	fmt.Fprintf(out, "> %s\n", costliest)
	var calls int64
	var mean float64
	var query string
	rows, _ := admin.Query(ctx, costliest)
	_, err = pgx.ForEachRow(rows, []any{&calls, &mean, &query}, func() error {
		if query == buyerPage {
			buyerMillis = mean
		}
		fmt.Fprintf(out, "%4d calls %8.2f ms  %s\n", calls, mean, query)
		return nil
	})
	return buyerMillis, err
}

func visit(ctx context.Context, conn *pgx.Conn) error {
	type order struct{ ID, Seller, Buyer int64 }
	rows, _ := conn.Query(ctx, "SELECT order_id, seller_id, buyer_id FROM orders WHERE buyer_id IS NOT NULL ORDER BY order_id LIMIT $1", visitsPerNode)
	visited, err := pgx.CollectRows(rows, pgx.RowToStructByPos[order])
	for _, o := range visited {
		for page, key := range map[string]int64{orderPage: o.ID, sellerPage: o.Seller, buyerPage: o.Buyer} {
			if _, err := conn.Exec(ctx, page, key); err != nil {
				return err
			}
		}
	}
	return err
}

// askForAdvice prints the advice, and checks that it has the index which the demo goes on to build.
func askForAdvice(ctx context.Context, admin *pgx.Conn, out io.Writer) error {
	if _, err := admin.Exec(ctx, "ANALYZE orders"); err != nil {
		return err
	}
	const noGrace = "SET ledgerline.new_index_grace = 0" // or else the stale index, made seconds ago, would get a day to find readers
	if _, err := admin.Exec(ctx, noGrace); err != nil {
		return err
	}
	const advice = "SELECT statement, reason FROM ledgerline.advice"
	fmt.Fprintf(out, "> %s\n> %s\n", noGrace, advice)
	var statement, reason string
	advised := false
	rows, _ := admin.Query(ctx, advice)
	_, err := pgx.ForEachRow(rows, []any{&statement, &reason}, func() error {
		advised = advised || strings.HasSuffix(statement, " ON orders (buyer_id)")
		fmt.Fprintf(out, "  %s\n      %s\n", statement, reason)
		return nil
	})
	if err == nil && !advised {
		err = errors.New("the demo was not advised to index the buyers")
	}
	return err
}

func withConnection(ctx context.Context, dsn string, use func(*pgx.Conn) error) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(conn)
}
