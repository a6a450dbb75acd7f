// Package balance tests, on real processes, that leads follow the load and that a
// hot row leaves its neighbours alone.
package balance
