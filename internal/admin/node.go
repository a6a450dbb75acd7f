package admin

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// RemoveNode declares that a dead node will never return.
func RemoveNode(ctx context.Context, dsns []string, id int) error {
	return ask(ctx, dsns, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "SELECT ledgerline.remove_node($1)", id)
		return err
	})
}
