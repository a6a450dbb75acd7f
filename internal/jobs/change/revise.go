package change

import (
	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
)

type reviseState struct {
	Revision wire.Version `json:",omitzero"`
	Proven   base.IndexID `json:",omitzero"`
}

// A reviseJob raises the catalog's revision or, if it has a table, marks its index as sound or its check as NOT VALID. See migrate.go.
type reviseJob struct {
	basicJob
	*reviseState
}

func (j reviseJob) transition(e *catalog.Edit, _ base.Timestamp) (*gcRecord, error) {
	if t, ix := e.Schema().IndexByID(j.Proven); ix != nil {
		if err := checkIdle(e.Schema(), t, ix); err != nil {
			return nil, err
		}
		e.SetIndex(ix.ID, func(ix *catalog.Index) { ix.Sound = true })
	} else if t := e.Schema().TableByID(j.Table); t != nil && j.Proven == 0 {
		if err := checkIdle(e.Schema(), t, t.Primary()); err != nil {
			return nil, err
		}
		t = t.Clone()
		for i, check := range t.Checks {
			if check.Name == j.Name && check.State == catalog.Valid && check.Expr.DiffersIn(e.Schema().Revision()) {
				t.Checks[i].State = catalog.NotValid
			}
		}
		t.Revision++ // so that no open transaction installs the definition that it has read
		e.Put(t)
	}
	e.SetRevision(max(e.Schema().Revision(), j.Revision))
	j.InFinalState = true
	return nil, nil
}
