package codec

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

func TestAReaderFailsIfAnEntryLacksAColumn(t *testing.T) {
	x, row := compileIndex(catalog.Index{Keys: keys(price)}), newRow(datum.Null, "")
	e, _, err := derive(x, row)
	var sent Reader
	if err == nil {
		err = wire.Unmarshal(wire.Marshal(x.Reader([]int{price})), &sent)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, err := range []error{x.Read(e.Key, nil, row), sent.Read(e.Key, nil, row)} {
		if !pgerr.Is(err, pgerr.DataCorrupted) {
			t.Errorf("got %v", err)
		}
	}
}
