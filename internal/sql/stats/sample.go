package stats

import (
	"context"
	"strings"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/sample"
	"ledgerline/internal/value/datum"
)

const (
	// sampleRows resolves a value that is in one row of 700. Whether an index beats the table is decided near one in five.
	sampleRows = 2048
	// A sample keeps at most maxSampleBytes, and of a string only its start.
	maxSampleBytes, maxStringBytes = 1 << 20, 128
)

// collect samples a table. It also returns the most memory that the result can take.
func collect(ctx context.Context, shards sample.Shards, t *catalog.Table, atOnce int) (_ *Table, bytes int, err error) {
	entries, rows, err := sample.Draw(ctx, shards, t, sampleRows, atOnce)
	if err != nil {
		return nil, 0, err
	}
	primary, kept := codec.NewTable(t).Primary, make([]Row, 0, len(entries))
	for _, e := range entries {
		row := Row{make([]datum.Datum, len(t.Columns)), float64(e.Weight)}
		if err := primary.Read(e.Key, e.Value, row.Values); err != nil {
			return nil, 0, err
		}
		for slot, value := range row.Values {
			row.Values[slot] = shorten(t.Columns[slot].Type, value)
			bytes += row.Values[slot].Size()
		}
		kept = append(kept, row)
	}
	if step := bytes/maxSampleBytes + 1; step > 1 {
		thinned := make([]Row, 0, len(kept)/step+1)
		for i := 0; i < len(kept); i += step {
			thinned = append(thinned, kept[i])
		}
		kept, bytes = thinned, bytes/step
	}
	const withDistributions = 3
	return NewTable(rows, kept), withDistributions * bytes, nil
}

// shorten returns a value that does not alias its row.
func shorten(t datum.Type, value datum.Datum) datum.Datum {
	if (t.Is(datum.Text) || t.Is(datum.Varchar) || t.Is(datum.Bytea)) && len(value.Text()) > maxStringBytes {
		return datum.NewText(strings.Clone(strings.ToValidUTF8(value.Text()[:maxStringBytes], "")))
	}
	return value.Clone()
}
