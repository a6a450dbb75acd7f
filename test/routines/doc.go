// Package routines tests functions, procedures and triggers on real nodes. The scripts of test/sql have their semantics.
//
// TestGeneratedCases compares seeded programs and triggers with the answers that PostgreSQL has given.
// With -postgres DSN it asks that server instead, for any -seed and number of -cases; -rewrite then records them.
package routines
