// Package balance tests, on real processes, load-based leadership transfer, and that a hot row
// does not delay other rows.
package balance
