package copydata

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"pgregory.net/rapid"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/charset"
	"ledgerline/internal/value/datum"
)

// options describes a table (n int, s text), with a format's defaults.
func options(format plan.CopyFormat, changes ...func(*plan.Copy)) *plan.Copy {
	o := &plan.Copy{
		Table: "t", Format: format, Delimiter: '\t', Null: `\N`,
		Columns:    []plan.Column{{Name: "n", Type: datum.Int4.Type()}, {Name: "s", Type: datum.Text.Type()}},
		ForceQuote: make([]bool, 2), ForceNotNull: make([]bool, 2), ForceNull: make([]bool, 2),
	}
	if format == plan.CopyCSV {
		o.Delimiter, o.Null, o.Quote, o.Escape = ',', "", '"', '"'
	}
	for _, change := range changes {
		change(o)
	}
	return o
}

func readAll(source io.Reader, o *plan.Copy) (rows [][]datum.Datum, err error) {
	for reader := NewReader(source, unlimited{}, o, nil, time.Now()); ; {
		row := make([]datum.Datum, len(o.Columns))
		if err := reader.Next(row); err == io.EOF {
			return rows, nil
		} else if err != nil {
			return rows, err
		}
		rows = append(rows, row)
	}
}

// describe returns what reading input gives: its rows, or its error's code and line.
func describe(input string, o *plan.Copy) string {
	rows, err := readAll(iotest.OneByteReader(strings.NewReader(input)), o)
	if err != nil {
		failure := pgerr.From(err)
		place, _, _ := strings.Cut(strings.TrimPrefix(failure.Where, "COPY t, "), ":")
		return string(failure.Code) + " " + place
	}
	var text []string
	for _, row := range rows {
		text = append(text, datum.Format(o.Columns[0].Type, row[0])+"|"+datum.Format(o.Columns[1].Type, row[1]))
	}
	return strings.Join(text, " ")
}

const (
	binaryHeader = signature + "\x00\x00\x00\x00\x00\x00\x00\x00"
	binaryRow    = "\x00\x02" + "\x00\x00\x00\x04\x00\x00\x00\x07" + "\xff\xff\xff\xff"
)

func TestReading(t *testing.T) {
	text, csv, binary := options(plan.CopyText), options(plan.CopyCSV), options(plan.CopyBinary)
	header := options(plan.CopyCSV, func(o *plan.Copy) { o.Header = true })
	western := options(plan.CopyCSV, func(o *plan.Copy) { o.Encoding = windows1252 })
	matched := options(plan.CopyCSV, func(o *plan.Copy) { o.Header, o.MatchHeader = true, true })
	for _, c := range []struct {
		options     *plan.Copy
		input, want string
	}{
		{text, "", ""},
		{text, "1\ta\r\n\\N\t\r\n3\t\\\\N", `1|a null| 3|\N`},
		{text, "1\t\\t\\101\\x41\\xg\\q\\\t\n", "1|\tAAxgq\t"},
		{text, "1\ta\\\nb\n", "1|a\nb"},
		{text, "1\ta\n\\.\nignored", "1|a"},
		{text, "1\t\\N\\", "1|null"},
		{text, "1\ta\n2\n", "22P04 line 2"},
		{text, "1\ta\tb\n", "22P04 line 1"},
		{text, "1\ta\n\n", "22P04 line 2"},
		{text, "1\ta\rb\n", "22P04 line 2"},
		{text, "1\ta\n2\ta\rb\n", "22P04 line 2"},
		{text, "1\ta\\\rb\r2\t\\\nc\r\\.\rignored", "1|a\rb 2|\nc"},
		{text, "1\ta\r2\tb\nc\r", "22P04 line 2"},
		{text, "1\ta\n2\tb\nx\tc\n", "22P02 line 3, column n"},
		{text, "1\t\\xff\n", "22021 line 1, column s"},
		{text, "1\t\\0\n", "22021 line 1, column s"},

		{csv, "1,\n2,\"\"\n,a\"b,\"\"\"c\n", `1|null 2| null|ab,"c`},
		{csv, "1,\"a\r\nb\"\r\n2,\"\n\\.\n\"", "1|a\r\nb 2|\n\\.\n"},
		{csv, "1,\"a\nb\"\nx,c\n", "22P02 line 3, column n"},
		{csv, "1,a\n\\.\nignored", "1|a"},
		{csv, "1,a\n\\.", "22P04 line 2"}, // a row, with too few fields
		{csv, "1,\"a\n", "22P04 line 1"},
		{options(plan.CopyCSV, func(o *plan.Copy) { o.Escape = '\\' }), `1,"\"\\\a"`, `1|"\\a`},
		{options(plan.CopyCSV, func(o *plan.Copy) { o.ForceNotNull[1] = true }), "1,\n", "1|"},
		{options(plan.CopyCSV, func(o *plan.Copy) { o.ForceNull[1] = true }), "1,\"\"\n", "1|null"},
		{header, "any,thing,at all\n1,a\n", "1|a"},
		{header, "", ""},
		{header, "n,s\r1,\"a\rb\nc\"\r2,d\r", "1|a\rb\nc 2|d"},
		{csv, "1,\"a\rb\"\n2,c\n", "1|a\rb 2|c"},
		{csv, "1,a\r2,b\r\n3,c\r", "22P04 line 3"},
		{header, "\xff\xfen\x00\r\x00\n\x00", "22021 line 2"},
		{western, "1,caf\xe9\n2,\x805\n", "1|café 2|€5"},
		{western, "1,a\n2,\x81\n", "22P05 line 2"},
		{matched, "n,s\n1,a\n", "1|a"},
		{matched, "s,n\n1,a\n", "22P04 line 1"},

		{binary, binaryHeader + binaryRow + "\xff\xff", "7|null"},
		{binary, binaryHeader + binaryRow, "7|null"},
		{binary, binaryHeader + binaryRow + "\xff\xffmore", "22P04 line 2"},
		{binary, binaryHeader + binaryRow + binaryRow[:7], "22P04 line 2, column n"},
		{binary, binaryHeader + "\x00\x03", "22P04 line 1"},
		{binary, binaryHeader + "\x00\x02\x00\x00\x00\x05abcde", "22P03 line 1, column n"},
		{binary, binaryHeader + "\x00\x02\x7f\xff\xff\xff", "54000 line 1, column n"},
		{binary, "1\tnot a binary file at all\n", "22P04 line 1"},
	} {
		if got := describe(c.input, c.options); got != c.want {
			t.Errorf("%q: got %q, want %q", c.input, got, c.want)
		}
	}
}

func TestAnAbortAfterTheLastRowIsNotTheEnd(t *testing.T) {
	abort := pgerr.New(pgerr.QueryCanceled, "aborted")
	for format, input := range map[plan.CopyFormat]string{
		plan.CopyText: "1\ta\n\\.\n", plan.CopyCSV: "1,a\n", plan.CopyBinary: binaryHeader + binaryRow + "\xff\xff",
	} {
		if _, err := readAll(io.MultiReader(strings.NewReader(input), iotest.ErrReader(abort)), options(format)); !pgerr.Is(err, abort.Code) {
			t.Errorf("%q: got %v", input, err)
		}
	}
}

func TestARowIsBounded(t *testing.T) {
	if _, err := readAll(bytes.NewReader(bytes.Repeat([]byte("a"), maxRowBytes+1)), options(plan.CopyText)); !pgerr.Is(err, pgerr.ProgramLimitExceeded) {
		t.Errorf("got %v", err)
	}
}

func TestWhatIsWrittenReadsBack(t *testing.T) {
	awkward := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "é", `\`, "N", ".", `"`, ",", "|", "\t", "\n", "\r", "\b", " "}), 0, 6)
	rapid.Check(t, func(t *rapid.T) {
		o := options(rapid.SampledFrom([]plan.CopyFormat{plan.CopyText, plan.CopyCSV, plan.CopyBinary}).Draw(t, "format"))
		o.Columns[0].Type = datum.Text.Type()
		o.Columns = o.Columns[:rapid.IntRange(1, 2).Draw(t, "columns")]
		if o.Format != plan.CopyBinary && rapid.Bool().Draw(t, "unusual") {
			o.Delimiter, o.Escape, o.Header, o.ForceQuote[0] = '|', '\\', true, true
		}
		encoder := NewEncoder(o, nil)
		file := slices.Clone(encoder.Header())
		want := make([][]datum.Datum, rapid.IntRange(0, 4).Draw(t, "rows"))
		for i := range want {
			want[i] = make([]datum.Datum, len(o.Columns))
			for j := range want[i] {
				if rapid.IntRange(0, 5).Draw(t, "null") > 0 {
					want[i][j] = datum.NewText(strings.Join(awkward.Draw(t, "text"), ""))
				}
			}
			file = append(file, encoder.Row(want[i])...)
		}
		file = append(file, encoder.Trailer()...)
		if got, err := readAll(bytes.NewReader(file), o); err != nil || !slices.EqualFunc(got, want, slices.Equal) {
			t.Fatalf("%q gave %v, %v; want %v", file, got, err, want)
		}
	})
}

func FuzzReader(f *testing.F) {
	f.Add(uint8(plan.CopyText), []byte("1\ta\\\n\\x4\\17\n\\.\n"))
	f.Add(uint8(plan.CopyCSV), []byte("1,\"a\"\"\n\"\r\n"))
	f.Add(uint8(plan.CopyBinary), []byte(binaryHeader+binaryRow+"\xff\xff"))
	f.Fuzz(func(t *testing.T, format uint8, input []byte) {
		_, err := readAll(bytes.NewReader(input), options(plan.CopyFormat(format%3)))
		if failure, ok := errors.AsType[*pgerr.Error](err); err != nil && (!ok || failure.Code == pgerr.InternalError || failure.Where == "") {
			t.Errorf("got %#v", err)
		}
	})
}

type unlimited struct{}

func (unlimited) Cover(int) error { return nil }
func (unlimited) Release()        {}

var windows1252, _ = charset.Named("WIN1252")
