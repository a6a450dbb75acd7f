package datetime

import (
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
)

// The comparison with PostgreSQL is TestTimesAreReadAsInPostgres, in test/sql.

// parsers reads a text as each type, and prints the value.
var parsers = map[string]func(text string) ([]byte, error){
	"date":        printed(ParseDate, AppendDate),
	"time":        printed(ParseTime, func(dst []byte, n int64) []byte { return AppendTime(dst, uint64(n)) }),
	"timestamp":   printed(ParseTimestamp, AppendTimestamp),
	"timestamptz": printed(ParseInstant, func(dst []byte, n int64) []byte { return AppendInstant(dst, n, nil) }),
	"interval": func(text string) ([]byte, error) {
		v, err := ParseInterval(text)
		return AppendInterval(nil, v), err
	},
}

func printed(parse func(string, *time.Location, time.Time) (int64, error), print func([]byte, int64) []byte) func(string) ([]byte, error) {
	return func(text string) ([]byte, error) {
		n, err := parse(text, nil, time.Time{})
		return print(nil, n), err
	}
}

// FuzzParse checks that a text gets an error about data, or a value whose own text means the same.
func FuzzParse(f *testing.F) {
	for _, seed := range []string{
		"2024-03-09T17:45:12.123Z", "Jan 8, 99 4:05 pm MET DST", "y1999m01d08", "J2451187.5", "1999-032T040506-08",
		"294276-12-31 23:59:59 MSK", "4714-11-24 00:00 BC Europe/Oslo", "tomorrow allballs", "-infinity",
		"1.5 days -2:03 ago", "1-2 3 4:05:06", "P0001-02-03T04:05:06", "P1.5Y-2MT1e3S", "-2147483648 days",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for name, parse := range parsers {
			value, err := parse(text)
			if err != nil {
				if !strings.HasPrefix(string(pgerr.From(err).Code), "22") {
					t.Fatalf("%s %q: %v", name, text, err)
				}
				continue
			}
			if strings.HasSuffix(string(value), "-2562047788:00:54.775808") {
				continue // PostgreSQL cannot read the least time of an interval either
			}
			if again, err := parse(string(value)); err != nil || string(again) != string(value) {
				t.Fatalf("%s %q is %s, which is read as %s, %v", name, text, value, again, err)
			}
		}
	})
}

func TestOnlyAnAbbreviationThatHasChangedUsesTheZoneDatabase(t *testing.T) {
	for name, want := range map[string]bool{"MSK": true, "sgt": true, "Europe/Oslo": true, "CET": false, "PHT": false, "UTC+3": false} {
		if got := UsesZoneDatabase(name); got != want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func BenchmarkParseISO(b *testing.B) {
	for _, c := range []struct {
		name, text string
		parse      func(string, *time.Location, time.Time) (int64, error)
	}{
		{"date", "2024-03-09", ParseDate},
		{"time", "17:45:12.123456", ParseTime},
		{"timestamp", "2024-03-09 17:45:12", ParseTimestamp},
		{"timestamptz", "2024-03-09 17:45:12.123456+01", ParseInstant},
		{"rfc3339", "2024-03-09T17:45:12.123Z", ParseInstant},
		{"interval", "3 days 04:05:06", func(text string, _ *time.Location, _ time.Time) (int64, error) {
			v, err := ParseInterval(text)
			return v.Micros, err
		}},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := c.parse(c.text, nil, time.Time{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
