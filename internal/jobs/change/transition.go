package change

import (
	"errors"
	"fmt"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

// errStale says that a step was based on a job record or a schema that has changed since.
var errStale = errors.New("the job has moved on")

// A busyError says that a job must wait until another job is done with an object.
type busyError struct{ object, doing string }

func (b busyError) Error() string { return fmt.Sprintf("%s: another job is %s it", b.object, b.doing) }

func errReserved(t *catalog.Table) error {
	if t == nil { // it is about to be created
		return catalog.ErrBusy
	}
	return busyError{"table " + t.Name, "changing"}
}

// transition makes the job's next change to the schema, and notes it in the job. It returns what
// that change leaves to be deleted from the shards, if anything. After an error the edit is
// unchanged, and a *pgerr.Error fails the job permanently.
func (j *job) transition(e *catalog.Edit, now base.Timestamp) (dropped *gcRecord, err error) {
	dropped, err = j.rules().transition(e, now)
	if err != nil {
		return nil, err
	}
	j.Version = e.Schema().Version
	return dropped, nil
}

// checkUnreserved makes the job wait while another has reserved its table.
func (j *header) checkUnreserved(s *catalog.Schema) error {
	if s.Reserved([]catalog.TableID{j.Table}, nil) {
		return errReserved(s.TableByID(j.Table))
	}
	return nil
}

// checkIdle makes a job wait for a drop or truncation of the same object, since those are brief. A
// build may take hours, so a job that conflicts with one is refused instead.
func checkIdle(s *catalog.Schema, t *catalog.Table, ix *catalog.Index) error {
	switch {
	case t.Alteration != nil:
		return s.CheckIdle(t)
	case s.Reserved([]catalog.TableID{t.ID}, nil):
		return errReserved(t)
	case ix.State != catalog.Readable:
		return busyError{"index " + ix.Name, "dropping"}
	}
	return nil
}
