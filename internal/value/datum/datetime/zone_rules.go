package datetime

import (
	"archive/zip"
	_ "embed"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"regexp"
	"strings"
	"sync"
	"time"
)

// zoneinfo is edition 2025c of the IANA tz database, which is in the public domain.
// To update it, copy $(go env GOROOT)/lib/time/zoneinfo.zip over the file.
//
// time.LoadLocation would prefer the machine's own files, and two nodes could
// then give different answers to one query.
//
//go:embed zoneinfo.zip
var zoneinfo string

// ZoneChecksum tells one edition of the tz database from another.
func ZoneChecksum() uint32 { return crc32.ChecksumIEEE([]byte(zoneinfo)) }

// A zoneKey has a zone's name in lower case, and its mark (day_first.go).
type zoneKey struct{ name, mark string }

// zoneDatabase has a loader for each named zone.
var zoneDatabase = sync.OnceValue(func() map[zoneKey]func() (*time.Location, error) {
	archive, err := zip.NewReader(strings.NewReader(zoneinfo), int64(len(zoneinfo)))
	if err != nil {
		panic(err) // the file is part of the source
	}
	zones := map[zoneKey]func() (*time.Location, error){}
	for _, file := range archive.File {
		for _, mark := range []string{"", dayFirstMark} {
			zones[zoneKey{strings.ToLower(file.Name), mark}] = sync.OnceValues(func() (*time.Location, error) {
				data, err := fs.ReadFile(archive, file.Name)
				if err != nil {
					return nil, err
				}
				return time.LoadLocationFromTZData(file.Name+mark, data)
			})
		}
	}
	return zones
})

// The parts of a POSIX zone, such as CET-1CEST,M3.5.0,M10.5.0/3. As in PostgreSQL,
// the name of standard time may be empty.
const (
	posixLetters = `<[^>]*>|[^<\d,+-][^\d,+-]*`
	posixOffset  = `[+-]?\d+(?::\d+){0,2}`
	posixChange  = `,(?:J?\d{1,3}|M(?:[1-9]|1[0-2])\.[1-5]\.[0-6])(?:/` + posixOffset + `)?`
)

var posixForm = regexp.MustCompile(
	`^(` + posixLetters + `)?(` + posixOffset + `)(?:(` + posixLetters + `)(` + posixOffset + `)?((?:` + posixChange + `){2})?)?$`)

// posixZone returns the zone that a POSIX string describes, or nil if it is not one.
func posixZone(name, mark string) *time.Location {
	if len(name) > maxZoneName {
		return nil
	}
	name = strings.Clone(strings.ToUpper(name))
	m := posixForm.FindStringSubmatch(name)
	if m == nil {
		return nil
	}
	standard, offset, summer, summerOffset, changes := strings.Trim(m[1], "<>"), m[2], m[3], m[4], m[5]
	if strings.HasPrefix(name, ":") || strings.HasPrefix(summer, ":") && strings.Count(offset, ":") < 2 {
		return nil
	}
	rule := fmt.Sprintf("<%s>%s", standard, carryLeapSecond(offset))
	if summer != "" {
		rule += fmt.Sprintf("<%s>%s%s", strings.Trim(summer, "<>"), carryLeapSecond(summerOffset), changes)
	}
	// Package time reads such a rule only as the footer of a TZif file (RFC 8536).
	// This one has no transitions, and one local time type, whose offset is
	// impossible: it shows only if the rule is rejected.
	const impossible = 2 * maxZoneSeconds
	data := append([]byte("TZif"), make([]byte, 32)...)
	for _, n := range []uint32{1, 1, impossible} { // types, bytes of names, and the type's offset
		data = binary.BigEndian.AppendUint32(data, n)
	}
	data = append(append(data, 0, 0, 0), "\n"+rule+"\n"...)
	zone, err := time.LoadLocationFromTZData(name+mark, data)
	if err != nil {
		return nil
	}
	if _, east := time.Unix(0, 0).In(zone).Zone(); max(east, -east) > maxZoneSeconds {
		return nil
	}
	return zone
}

// carryLeapSecond respells an offset with 60 seconds, which PostgreSQL takes and package time does not.
func carryLeapSecond(offset string) string {
	unsigned := strings.TrimLeft(offset, "+-")
	c, err := readClock(scanner(unsigned))
	if err != nil || c.seconds != 60 || !fitsInt32(c.hours) {
		return offset
	}
	return string(AppendTime([]byte(offset[:len(offset)-len(unsigned)]), uint64(c.total())))
}
