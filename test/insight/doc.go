// Package insight tests the way from a slow query to its index: pg_stat_statements, pg_stat_user_tables,
// the log of slow statements, and ledgerline.advice.
package insight
