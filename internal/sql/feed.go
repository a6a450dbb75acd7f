package sql

import (
	"fmt"
	"io"

	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
)

// A feed hands out the rows of a COPY, a batch at a time. The client cannot
// send them again, so it keeps those of a batch that may have to be retried.
// They take less room than the transaction's writes, which are bounded.
type feed struct {
	client    Client
	copy      *Copy
	batchRows int64 // 0: all in one
	reader    CopyReader
	ended     bool

	taken        int64 // from the reader, in this batch
	onLine       bool  // the row that was handed out last is the reader's last
	keep         bool
	kept, replay [][]byte // in chunks of whole rows, so that growing never copies them all
}

// keptChunkBytes is the size at which a chunk of a feed's rows is full.
const keptChunkBytes = 32 << 10

func (f *feed) next(row []datum.Datum) (ok bool, err error) {
	f.onLine = false
	if len(f.replay) > 0 {
		if f.replay[0], err = datum.DecodeValues(f.replay[0], row); len(f.replay[0]) == 0 {
			f.replay = f.replay[1:]
		}
		return true, err
	}
	if f.ended || f.batchRows > 0 && f.taken == f.batchRows {
		return false, nil
	}
	if f.reader == nil {
		if f.reader, err = f.client.CopyIn(f.copy); err != nil {
			return false, err
		}
	}
	if err := f.reader.Next(row); err != nil {
		if f.ended = err == io.EOF; f.ended {
			return false, nil
		}
		return false, err
	}
	if f.keep {
		f.remember(row)
	}
	f.taken++
	f.onLine = true
	return true, nil
}

func (f *feed) remember(row []datum.Datum) {
	if len(f.kept) == 0 {
		f.kept = append(f.kept, nil)
	} else if len(f.kept[len(f.kept)-1]) >= keptChunkBytes {
		f.kept = append(f.kept, make([]byte, 0, keptChunkBytes+keptChunkBytes/8)) // the last row sticks out
	}
	last := &f.kept[len(f.kept)-1]
	*last = datum.AppendValues(*last, row)
}

// explain adds the line to an error about one row, and says what has been committed.
func (f *feed) explain(err error, committed int64) error {
	explained := *pgerr.From(err)
	// In a transaction block, duplicates are looked for many rows at a time.
	if f.onLine && (f.keep || explained.Code != pgerr.UniqueViolation) {
		explained.Where = fmt.Sprintf("COPY %s, line %d", f.copy.Table, f.reader.Line())
	}
	if committed > 0 {
		explained.Hint = fmt.Sprintf("The first %d rows were committed.", committed)
	}
	return &explained
}
