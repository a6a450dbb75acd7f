// Package backfill tests index builds on real processes, while writes race the
// build and machines fail under it.
package backfill
