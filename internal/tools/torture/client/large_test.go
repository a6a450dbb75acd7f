package client

import (
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/tools/torture/history"
)

func TestFoldingNoticesATornRun(t *testing.T) {
	const key = 7
	written := func(log history.Log, id int) history.Row {
		a, b := largeValues(log.Last(), id)
		return history.Row{Key: id, Log: log, Payload: fmt.Sprint(a, "|", b)}
	}
	var whole []history.Row
	for id := range runRows {
		whole = append(whole, written("1,2,", id))
	}
	with := func(row history.Row) []history.Row { return append(slices.Clone(whole[1:]), row) }
	for _, test := range []struct {
		name    string
		rows    []history.Row
		sampled bool
		want    []string
	}{
		{name: "all of it", rows: whole},
		{name: "a row by its key", rows: whole[:1], sampled: true},
		{name: "a row is missing", rows: whole[1:], want: []string{"atomic"}},
		{name: "a row is old", rows: with(written("1,", 0)), want: []string{"atomic"}},
		{name: "a row comes twice", rows: with(whole[1]), want: []string{"rows"}},
		{name: "a row has another's values", rows: with(history.Row{Log: "1,2,", Payload: whole[1].Payload}), want: []string{"rows"}},
	} {
		var got []string
		s := statement{Step: new(history.Step), table: newLargeTable(1, key), sampled: test.sampled}
		folded := s.fold(test.rows, func(check, _ string, _ ...any) { got = append(got, check) })
		if !slices.Equal(got, test.want) || !slices.Equal(folded, []history.Row{{Key: key, Log: "1,2,"}}) {
			t.Errorf("%s: folded to %v and failed %v, want %v", test.name, folded, got, test.want)
		}
	}
}
