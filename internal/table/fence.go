package table

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

// What a block reads of a table before it has locked that may lack another's write. What it reads under the lock cannot.
// This file tells the two apart, column by column, so that copied.go checks only the values whose last copy may be out of date.

// A fence is a lock by which a block keeps a table's writers out.
type fence struct {
	table       catalog.TableID
	since       base.Timestamp // no other transaction has written the table after this
	wroteBefore bool           // between its first read of the table and the lock, the block ran a write
	reads       []fencedRead
}

// A fencedRead is a read of one column under a fence.
type fencedRead struct {
	slot     int
	allRows  bool
	stored   bool // by its own statement, or perhaps by a later one
	position int  // in the write set, when it was last noted or stored
}

// A ColumnUser is an UPDATE or a DELETE.
type ColumnUser interface {
	// UsedColumns returns the columns of its scan from which it computes or returns anything.
	UsedColumns() []int
	// MayCopy reports whether what it learns from a column could outlast that column.
	MayCopy(slot int) bool
}

func (scan *Scan) usedColumns() []int {
	if scan.User != nil {
		return scan.User.UsedColumns()
	}
	return scan.Columns
}

// columnBits is a set of slots, in which the last bit stands for all that have none of their own.
type columnBits uint64

const everyColumn = ^columnBits(0)

func bitOf(slot int) columnBits { return 1 << min(slot, 63) }

func (u *usedDefinitions) fenceOn(id catalog.TableID) *fence {
	if i := slices.IndexFunc(u.fences, func(f fence) bool { return f.table == id }); i >= 0 {
		return &u.fences[i]
	}
	return nil
}

// noteUnwritten records that a table is locked, and that no other transaction has written it after a time.
func (u *usedDefinitions) noteUnwritten(id catalog.TableID, since base.Timestamp) {
	if f := u.fenceOn(id); f != nil {
		f.since = min(f.since, since)
		return
	}
	read := u.readOf(id)
	u.fences = append(u.fences, fence{table: id, since: since, wroteBefore: read != nil && read.at <= u.wroteAt})
}

// NoteLocks comes before the last statement that has begun reads anything. locked are tables whose writers
// were kept out before its snapshot was taken. writes says that it is a write, even if of no row.
func (t *Txn) NoteLocks(locked []catalog.TableID, writes bool) {
	u := &t.used
	for _, id := range locked {
		u.noteUnwritten(id, t.last.snapshot)
	}
	if !writes {
		return
	}
	u.wroteAt = max(u.wroteAt, t.last.snapshot)
	for _, f := range u.fences {
		for i := range f.reads {
			if read := &f.reads[i]; !read.stored {
				read.stored, read.position = true, t.buffer.Len()
			}
		}
	}
}

// KeepLocks follows RollbackTo. locked are the tables whose writers are still kept out.
func (t *Txn) KeepLocks(locked []catalog.TableID) {
	u := &t.used
	for i := range u.fences {
		f := &u.fences[i]
		f.reads = slices.DeleteFunc(f.reads, func(read fencedRead) bool { return read.stored && read.position >= t.buffer.Len() })
		if read := u.readOf(f.table); read != nil && !slices.Contains(locked, f.table) {
			read.tookRows, read.unfenced = true, everyColumn // the client does not forget what it has read
		}
	}
	u.fences = slices.DeleteFunc(u.fences, func(f fence) bool { return !slices.Contains(locked, f.table) })
}

// noteColumnsRead comes when a scan is first asked for rows, and again when it has ended. To open one reads nothing.
func (s *Statement) noteColumnsRead(scan *Scan, ended bool) {
	if s.reader != nil || s.txn.autocommit || len(scan.Ranges) == 0 {
		return
	}
	u := &s.txn.used
	read, f := u.readOf(scan.Table.ID), u.fenceOn(scan.Table.ID)
	switch {
	case read == nil:
	case f != nil && s.snapshot >= f.since:
		allRows := ended && scan.takesAllRows()
		for _, slot := range slices.Concat(scan.usedColumns(), scan.Filter.Columns()) {
			f.add(fencedRead{slot, allRows, s.snapshot <= u.wroteAt, s.start})
		}
	case ended:
	case scan.whole() && s.Fires(scan.Table):
		read.tookRows, read.unfenced = true, everyColumn
	default:
		read.tookRows = true
		read.addUnfenced(scan, scan.usedColumns())
		read.addUnfenced(scan, scan.Filter.Columns())
		if !scan.Index.Primary && !scan.takesAllRows() {
			read.addUnfenced(scan, scan.Index.Predicate.Columns())
			for _, key := range scan.Index.Keys {
				read.addUnfenced(scan, key.Expr.Columns())
			}
		}
	}
}

func (read *tableRead) addUnfenced(scan *Scan, slots []int) {
	for _, slot := range slots {
		if scan.User == nil || scan.User.MayCopy(slot) {
			read.unfenced |= bitOf(slot)
		}
	}
}

// add keeps the first read of each kind that was stored, since a savepoint undoes that one last.
func (f *fence) add(read fencedRead) {
	i := slices.IndexFunc(f.reads, func(r fencedRead) bool { return r.slot == read.slot && r.allRows == read.allRows })
	if i < 0 {
		f.reads = append(f.reads, read)
	} else if !f.reads[i].stored {
		f.reads[i] = read
	}
}

func (scan *Scan) takesAllRows() bool {
	if len(scan.Ranges) != 1 || scan.Filter != nil || scan.Residual != nil || scan.Search != nil || scan.Index.Predicate != nil || scan.Limit != 0 || scan.Top != nil {
		return false
	}
	r := scan.Ranges[0]
	return len(r.Equal)+len(r.Low.Values)+len(r.High.Values) == 0 && !r.NotNull
}

// mayBeStale reports whether the block's last copy of a column may be from before its lock. A read under the lock takes
// the place of an earlier one once it has been stored. If the earlier may have been stored too, it must be of all the rows.
func (u *usedDefinitions) mayBeStale(read tableRead, slot int) bool {
	f := u.fenceOn(read.ID)
	return read.unfenced&bitOf(slot) != 0 && (f == nil || !slices.ContainsFunc(f.reads, func(r fencedRead) bool {
		return r.slot == slot && r.stored && (r.allRows || !f.wroteBefore)
	}))
}
