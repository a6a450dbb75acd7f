// Package change tests schema changes on real processes, under traffic.
package change
