// Package copydata reads and writes the three formats of COPY: text, CSV and
// binary, as PostgreSQL defines them.
//
// A reader holds one row at a time, of bounded size. Its errors say on which
// line they arose, and it reports the end only once its source has ended, so
// that a client can still abort a COPY after the last row.
package copydata

import (
	"bufio"
	"fmt"
	"io"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql"
	"ledgerline/internal/sql/plan"
)

const (
	// maxRowBytes bounds a row as it is sent. It is far above any row that can
	// be stored, and stops a file with no line ends or an unclosed quote.
	maxRowBytes = 64 << 20

	bufferBytes = 64 << 10
	quotedBytes = 100 // how much of a bad line an error repeats
)

var errRowTooLong = pgerr.New(pgerr.ProgramLimitExceeded, "row is longer than %d MB", maxRowBytes>>20)

// Memory is charged for a row that is longer than the reader's buffer, while the row is read.
type Memory interface {
	// Cover makes sure that there is memory for a row of some length.
	Cover(rowBytes int) error
	Release()
}

// NewReader returns a reader of the rows in source. Times that name no zone
// are taken to be in zone, and words such as "today" to be said at now.
func NewReader(source io.Reader, memory Memory, options *plan.Copy, zone *time.Location, now time.Time) sql.CopyReader {
	if options.Encoding != nil {
		source = options.Encoding.Reader(source)
	}
	in := input{source: bufio.NewReaderSize(source, bufferBytes), memory: memory, options: options}
	if options.Format == plan.CopyBinary {
		return &binaryReader{input: in}
	}
	return &lineReader{input: in, zone: zone, now: now}
}

// input is the state that the readers of all formats share.
type input struct {
	source  *bufio.Reader
	memory  Memory
	covered bool // memory is charged for this row
	options *plan.Copy
	line    int64 // the last that was begun; in the binary format, a row
}

// Line implements sql.CopyReader.
func (in *input) Line() int64 { return in.line }

// admit comes before the current row grows to some length.
func (in *input) admit(rowBytes int) error {
	switch {
	case rowBytes <= bufferBytes:
		return nil
	case rowBytes > maxRowBytes:
		return errRowTooLong
	}
	in.covered = true
	return in.memory.Cover(rowBytes)
}

// release ends a row, and reports whether it was charged. The reader must then drop its copies.
func (in *input) release() (wasCovered bool) {
	wasCovered, in.covered = in.covered, false
	if wasCovered {
		in.memory.Release()
	}
	return wasCovered
}

// locate returns err with the current line, followed by more, as its context.
func (in *input) locate(err error, more string) error {
	located := *pgerr.From(err)
	located.Where = fmt.Sprintf("COPY %s, line %d%s", in.options.Table, in.line, more)
	return &located
}

func excerpt(text string) string {
	if len(text) > quotedBytes {
		text = text[:quotedBytes] + "..."
	}
	return `: "` + text + `"`
}

func malformed(format string, args ...any) *pgerr.Error {
	return pgerr.New(pgerr.BadCopyFileFormat, format, args...)
}
