package sql

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
)

var timeSeed = flag.Uint64("time-seed", 1, "of the texts in TestTimesAreReadAsInPostgres")

// In these lists of fields, each # becomes a random digit, and _ a space, except in the name of a zone.
var (
	dateFields = []string{
		`20##-0#-1# 1999-01-08 1/8/1999 1#/#/## ##-##-## 1999.1.8 8-Jan-1999 Jan-08-99 1999/Feb/29 08.mar.2021 1999-01 1999-0##
		1999.0## 2000.366 19990108 20##0#1# 990108 ###### 2021-03-14 2021-11-07 2014-10-26 0001-01-01 0000-01-01 4714-11-24
		294276-12-31 294277-01-01 5874897-12-31 5874898-01-01 1999-01-08- 1999--01--08 1-at-2 Jan8 8Jan1999 99999999999-01-01`,
		`J2451187 J2451187.# julian#### jd2451187-08 J0 J9999999999 y1999m01d08 y## m# d## today Tomorrow yesterday now now() epoch
		infinity -infinity +infinity`,
		`Jan february MAR Sept dec May # ## 0## 19## 8 12 31 1999 0 2147483648`,
	}
	timeFields = []string{
		`0#:##  1#:0#:0# 04:05:06.### 02:30 01:30:00 12:00 24:00 24:00:01 23:59:60 23:59:59.9999999 ##:##.# 4: 4::5 1:2:3:4 04:05:06.
		0:0:0.0000005 1:2:3.4.5 040506 0### 1#0#0#.## 0405.# 040506-08 0405-0130 T04:05 T040506 t0405-03 T allballs h# mm## s#.# s7 .# #.#`,
	}
	otherFields = []string{
		`+0# -0#:30 +0530 -1#:##:## +16 +# -### +1.5 +1-2 +1:-2 +01: Z UTC zulu PST pdt MET CEST MSK SGT VET DST DST`,
		`America/New_York europe/moscow Asia/Tokyo Japan Etc/GMT+3 UTC+3 abc5def abc-2 Mars/Olympus nowhere`,
		`am PM pm AD BC bc Mon tuesday Thurs at on dow é ( - +`,
	}
	intervalFields = []string{
		`#_years -##_mons #.#_months ##_days -#.##_d +#_weeks #.#_w #_hours #.###_h ##_min #m ##_s #.######_seconds ###_ms #.5_usec
		#_decades 1.#_centuries #_mil #_milliseconds #_microsecondsx #_mseconds 1_quarter 1day2hours 1y2m 1_dow .5_y 1._hr`,
		`# -# #.# #-# -1-1# #- 1--2 1-2-3 1/2 0#:## -#:0#:0#.## +100:## ##:##.# 1:60 1:2:61 -1:-2 4: -1:2:3:4`,
		`ago @ day hours mon timezone qtr epoch infinity -day x 2147483647_days -2147483648_mons 178956971_years 2147483648_y
		9223372036854775807_us -9223372036854775808_us 2562047788:00:54.775807 2562047789:00 99999999999999999999 306783379_w`,
	}
	isoFields = []string{
		`#Y -#M #.#M ##D #.#W #.##Y T T #H -##M #.###S 1e#S 1E-2D .5D 1.H`,
		`T 000#-0#-0# #-# 1.5-2.5-3.5 0001020# 00010203.5 0#:0#:0# #:# 04050# 040506.7 # - : y +1D 2147483648D 1e16S 1e999S 200000000Y`,
	}
)

// shuffled returns a text of up to so many fields, each from one of the lists.
func shuffled(random *rand.Rand, most int, separators []string, lists ...[]string) string {
	var text strings.Builder
	for i := range 1 + random.IntN(most) {
		if i > 0 {
			text.WriteString(separators[random.IntN(len(separators))])
		}
		list := lists[random.IntN(len(lists))]
		text.WriteString(drawField(random, list))
	}
	return text.String()
}

func drawField(random *rand.Rand, list []string) string {
	field := list[random.IntN(len(list))]
	return strings.Map(func(c rune) rune {
		switch {
		case c == '#':
			return '0' + random.Int32N(10)
		case c == '_' && !strings.Contains(field, "/"):
			return ' '
		}
		return c
	}, field)
}

func fieldLists(groups ...[]string) (lists [][]string) {
	for _, group := range groups {
		for _, list := range group {
			lists = append(lists, strings.Fields(list))
		}
	}
	return lists
}

var (
	gaps           = []string{" ", " ", " ", " ", " ", " ", " ", " ", ", ", "\t ", "", "-"}
	momentLists    = fieldLists(dateFields, timeFields, otherFields)
	intervalLists  = fieldLists(intervalFields[:1], intervalFields)
	isoLists       = fieldLists(isoFields[:1], isoFields)
	days, clocks   = strings.Fields(dateFields[0]), strings.Fields(timeFields[0])
	besidesTheDate = fieldLists(otherFields, dateFields[2:])
)

// drawTime returns a text for a type. Few lists of any fields are valid, so most texts have a date and a time.
func drawTime(random *rand.Rand, kind datum.Kind) string {
	switch choice := random.IntN(100); {
	case kind == datum.Interval && choice < 30:
		return "P" + shuffled(random, 5, []string{""}, isoLists...)
	case kind == datum.Interval:
		return shuffled(random, 5, gaps, intervalLists...)
	case choice == 0: // around the limits of the number of fields and of their length
		return "1999-01-08 04:05:06." + strings.Repeat("1", random.IntN(2)*random.IntN(150)) + strings.Repeat(" at", random.IntN(27))
	case choice < 40:
		return shuffled(random, 5, gaps, momentLists...)
	}
	fields := []string{drawField(random, days), drawField(random, clocks)}
	if random.IntN(4) == 0 {
		fields[0] = drawField(random, momentLists[2]) + " " + drawField(random, momentLists[2]) + " " + drawField(random, momentLists[2])
	} else if kind == datum.Time && random.IntN(2) == 0 {
		fields = fields[1:]
	}
	for range random.IntN(3) {
		fields = append(fields, shuffled(random, 1, nil, besidesTheDate...))
	}
	if random.IntN(3) == 0 {
		random.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
	}
	return strings.Join(fields, " ")
}

// mayWrapAround matches a text with a huge year, hour or the like. PostgreSQL 15 lets that overflow 32 bits, and reads
// 2147483648040506 as a day of the year 4.
var mayWrapAround = regexp.MustCompile(`\d{14}|\d{7}[-./ ]+\d{3}\b|(h|mm)\d{6}`)

func connectToPostgres(t *testing.T, dsn string) *pgx.Conn {
	conn, err := pgx.Connect(t.Context(), dsn)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close(t.Context()) })
	return conn
}

func TestTimesAreReadAsInPostgres(t *testing.T) {
	compareTimes(t, "MDY", 100_000, datum.Date, datum.Time, datum.Timestamp, datum.TimestampTZ, datum.Interval)
}

func TestTimesAreReadDayFirstAsInPostgres(t *testing.T) {
	compareTimes(t, "DMY", 10_000, datum.Date, datum.Time, datum.Timestamp, datum.TimestampTZ)
}

func compareTimes(t *testing.T, order string, texts int, kinds ...datum.Kind) {
	t.Parallel()
	const zoneName = "America/New_York"
	dsn := testcluster.Postgres(t, "-c", "timezone="+zoneName, "-c", "datestyle="+order)
	zone, err := datum.LoadZone(zoneName)
	if err != nil {
		t.Fatal(err)
	}
	zone = datetime.WithOrder(zone, order == "DMY")
	for _, kind := range kinds {
		t.Run(kind.Type().String(), func(t *testing.T) {
			t.Parallel()
			random, inputs := rand.New(rand.NewPCG(*timeSeed, uint64(kind))), make([]string, texts)
			for i := range inputs {
				inputs[i] = drawTime(random, kind)
			}
			conn := connectToPostgres(t, dsn)
			_, err := conn.Exec(t.Context(), fmt.Sprintf(`CREATE FUNCTION pg_temp.read(input text) RETURNS text LANGUAGE plpgsql AS
				$$BEGIN RETURN input::%s; EXCEPTION WHEN OTHERS THEN RETURN 'error ' || sqlstate; END$$`, kind.Type()))
			var now time.Time
			var answers []string
			if err == nil {
				err = conn.QueryRow(t.Context(), "SELECT now(), ARRAY(SELECT pg_temp.read(unnest($1::text[])))", inputs).Scan(&now, &answers)
			}
			if err != nil {
				t.Fatal(err)
			}
			valid, wrong := 0, 0
			for i, input := range inputs {
				value, err := datum.ParseTextAt(kind.Type(), input, zone, now)
				var got string
				if err == nil {
					got, valid = string(datum.AppendText(nil, kind.Type(), value, zone)), valid+1
				} else {
					got = "error " + string(pgerr.From(err).Code)
				}
				switch {
				case got == answers[i]:
				case (got == "error 22008" || answers[i] == "error 22008") && mayWrapAround.MatchString(input):
				default:
					wrong++
					if wrong <= 20 {
						t.Errorf("%q is %s, and in PostgreSQL %s", input, got, answers[i])
					}
				}
			}
			t.Logf("%d texts are valid, and %d differ", valid, wrong)
			if valid < texts/10 {
				t.Errorf("too few texts are valid")
			}
		})
	}
}

// The years are those in which the zones that abbreviations follow are the same in all recent editions of the tz database.
func TestEachAbbreviationMeansWhatItDoesInPostgres(t *testing.T) {
	t.Parallel()
	rows, _ := connectToPostgres(t, testcluster.Postgres(t)).Query(t.Context(), `
		SELECT abbrev, at, at AT TIME ZONE abbrev, at AT TIME ZONE 'UTC' AT TIME ZONE abbrev, date_trunc('day', at, abbrev)
		FROM pg_timezone_abbrevs, generate_series(timestamptz '1985-01-15', '2022-01-01', '5 months') at`)
	var name string
	var at, local, instant, day time.Time
	count, err := pgx.ForEachRow(rows, []any{&name, &at, &local, &instant, &day}, func() error {
		zone, err := datetime.ParseZone(name)
		if err != nil {
			return err
		}
		var got [3]int64
		got[0], _ = zone.ToLocal(datetime.FromTime(at))
		got[1], _ = zone.FromLocal(datetime.FromTime(at))
		got[2], _ = datetime.Days.Truncate(datetime.FromTime(at), zone.Rules)
		if want := [3]int64{datetime.FromTime(local), datetime.FromTime(instant), datetime.FromTime(day)}; got != want {
			t.Errorf("%s at %v gives %v, and in PostgreSQL %v", name, at, got, want)
		}
		return nil
	})
	if err != nil || count.RowsAffected() < 190*80 {
		t.Fatalf("after %d rows: %v", count.RowsAffected(), err)
	}
}
