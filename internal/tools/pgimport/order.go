package pgimport

import (
	"context"
	"slices"
	"strings"
)

// Ledgerline sorts text by its bytes in UTF-8. With equal rows, a source that sorts in another way gives other
// answers to ORDER BY, BETWEEN, min and max. A column's own collation needs no check: the target refuses its definition.

// A textOrder is how a database sorts text by default.
type textOrder struct {
	Provider string // of its locale: c for the C library, i for ICU, or b for PostgreSQL's own, which sorts by code points
	Locale   string
	Encoding string
}

// The columns for the provider came with PostgreSQL 15, and 17 has renamed one.
const orderOfSource = `SELECT coalesce(d ->> 'datlocprovider', 'c'), coalesce(d ->> 'datlocale', d ->> 'daticulocale', datcollate), pg_catalog.pg_encoding_to_char(encoding)
	FROM pg_database, pg_catalog.to_jsonb(pg_database) AS d WHERE datname = pg_catalog.current_database()`

func (o textOrder) isOurs() bool {
	language, _, _ := strings.Cut(o.Locale, ".") // C.UTF-8 sorts by code points too
	byBytes := o.Provider == "b" || o.Provider == "c" && (language == "C" || language == "POSIX")
	return byBytes && slices.Contains([]string{"UTF8", "LATIN1", "SQL_ASCII"}, o.Encoding) // whose bytes are in the order of UTF-8's
}

// checkOrder refuses a source whose text sorts in another order, unless the user has accepted that.
func (r *run) checkOrder(ctx context.Context) error {
	orders, err := collect[textOrder](ctx, r.source, orderOfSource)
	if err != nil || r.ByteOrder || orders[0].isOurs() {
		return err
	}
	return refuse("the source sorts text by the locale %q in %s, and Ledgerline by its bytes in UTF-8, so ORDER BY and ranges of text could give other answers; "+
		"if the application does not depend on that, add --byte-order; nothing has been written", orders[0].Locale, orders[0].Encoding)
}
