package bulk

import "time"

// About what the work costs on a usual core, in nanoseconds (journals 1962 and 2140). Loading an entry
// is all that follows its scan: the shuffle, the sort, the files, their copies and the verification.
const (
	scanRow, scanRowByte     = 30, 0.25
	scanEntry, scanEntryByte = 30, 1.5
	loadEntry, loadEntryByte = 55, 7

	// A scan that is more than maxSlowness times as slow as that spends the rest on expressions or on old versions, as no load does.
	maxSlowness = 2
)

// An entry adds LoadUnits to Progress.Entries in all. Each step of its load adds so many halves of a unit, about in proportion to its time.
const (
	addingHalves, writingHalves, readingHalves = 1, 4, 1

	LoadUnits = (addingHalves + writingHalves + readingHalves) / 2
)

// A scanWork counts what a scan has done since its last report.
type scanWork struct{ rows, rowBytes, entries, entryBytes int }

// forecast returns the CPU time that loading the entries will take, on the core on which the scan took so long.
func (w scanWork) forecast(took time.Duration) time.Duration {
	if w.entries == 0 {
		return 0
	}
	entries, entryBytes := float64(w.entries), float64(w.entryBytes)
	usual := scanRow*float64(w.rows) + scanRowByte*float64(w.rowBytes) + scanEntry*entries + scanEntryByte*entryBytes
	return time.Duration(min(float64(took)/usual, maxSlowness) * (loadEntry*entries + loadEntryByte*entryBytes))
}
