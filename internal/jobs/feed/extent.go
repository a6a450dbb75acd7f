package feed

import (
	"encoding/binary"

	"ledgerline/internal/base"
)

// An Extent is what a sink must know of a transaction beforehand, to give its changes rising positions.
type Extent struct {
	// Changes is at least how many it has. It is the same each time that the transaction is read.
	Changes uint64
}

func (e Extent) plus(other Extent) Extent {
	return Extent{e.Changes + other.Changes}
}

// maxExtents is how many a period keeps in memory. A transaction may so come to have several in the sorter, which add up.
const maxExtents = 1 << 12

// count adds to the Extent of the transaction of a time.
func (p *period) count(at base.Timestamp, changes uint64) error {
	p.extents[at] = p.extents[at].plus(Extent{changes})
	if len(p.extents) < maxExtents {
		return nil
	}
	return p.addExtents()
}

// addExtents moves the extents to the sorter, where each comes before its transaction's changes.
func (p *period) addExtents() error {
	be := binary.BigEndian
	for at, e := range p.extents {
		p.key = append(be.AppendUint64(p.key[:0], uint64(at)), ofExtent)
		p.key = be.AppendUint64(p.key, e.Changes)
		p.bytes += len(p.key)
		if err := p.sorter.Add(p.key, nil); err != nil {
			return err
		}
	}
	clear(p.extents)
	return nil
}

// extentIn reads a key of the sorter, if addExtents has made it.
func extentIn(key []byte) (at base.Timestamp, _ Extent, isExtent bool) {
	if key[8] != ofExtent {
		return 0, Extent{}, false
	}
	be := binary.BigEndian
	return base.Timestamp(be.Uint64(key)), Extent{be.Uint64(key[9:])}, true
}
