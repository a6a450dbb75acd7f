// Package wire tests the PostgreSQL protocol against a real node: message by
// message, and through pgx and psql.
package wire
