package datetime

import (
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // a node needs nothing installed

	"ledgerline/internal/pgerr"
)

// maxOffsetHours is the furthest that a zone may be from UTC.
const maxOffsetHours = 15

// namedZones caches the zones of the tz database, which bounds its size.
var namedZones sync.Map

// abbreviations holds the hours east of UTC of the common short names.
var abbreviations = map[string]int{
	"z": 0, "zulu": 0, "ut": 0, "utc": 0, "gmt": 0, "wet": 0, "bst": 1, "cet": 1, "cest": 2, "eet": 2, "eest": 3,
	"msk": 3, "hkt": 8, "jst": 9, "kst": 9, "aest": 10, "aedt": 11, "nzst": 12, "nzdt": 13, "hst": -10,
	"pst": -8, "pdt": -7, "mst": -7, "mdt": -6, "cst": -6, "cdt": -5, "est": -5, "edt": -4,
}

var (
	posixZone = regexp.MustCompile(`^(?:[A-Za-z]{3,}|<[^>]*>)?([+-]?)(\d{1,2})(?::([0-5]\d))?$`)
	zoneWord  = regexp.MustCompile(`[a-z]+`)
)

// LoadZone finds a zone as SET TimeZone does: by its name in the tz database, by
// a number of hours east of UTC ("-8"), or in the POSIX form, which counts
// westward ("GMT+08:00"). Loading the result's name gives the same zone.
func LoadZone(name string) (*time.Location, error) {
	if strings.EqualFold(name, "UTC") {
		return time.UTC, nil
	}
	if hours, err := strconv.ParseFloat(name, 64); err == nil && max(hours, -hours) <= maxOffsetHours {
		return time.FixedZone(name, int(hours*3600)), nil
	}
	return findZone(name)
}

// ParseZone finds a zone as a timestamp's text and AT TIME ZONE do. They know
// abbreviations, and take even a bare number to be in the POSIX form.
func ParseZone(name string) (*time.Location, error) {
	if hours, ok := abbreviations[strings.ToLower(name)]; ok {
		return time.FixedZone(name, hours*3600), nil
	}
	return findZone(name)
}

func findZone(name string) (*time.Location, error) {
	if zone, ok := namedZones.Load(name); ok {
		return zone.(*time.Location), nil
	}
	if m := posixZone.FindStringSubmatch(name); m != nil {
		hours, _ := strconv.Atoi(m[2])
		minutes, _ := strconv.Atoi(m[3])
		west := hours*3600 + minutes*60
		if m[1] == "-" {
			west = -west
		}
		return time.FixedZone(name, -west), nil
	}
	titled := zoneWord.ReplaceAllStringFunc(strings.ToLower(name), func(word string) string { return strings.ToUpper(word[:1]) + word[1:] })
	for _, spelling := range [...]string{name, titled, strings.ToUpper(name)} {
		if zone := loadNamedZone(spelling); zone != nil {
			return zone, nil
		}
	}
	return nil, pgerr.New(pgerr.InvalidParameterValue, `time zone "%s" not recognized`, name)
}

func loadNamedZone(name string) *time.Location {
	if zone, ok := namedZones.Load(name); ok {
		return zone.(*time.Location)
	}
	// The machine's own zone differs from node to node, and odd paths would
	// give one zone any number of names.
	if name == "" || name == "Local" || name == "localtime" || strings.Contains(name, ".") || strings.Contains(name, "//") {
		return nil
	}
	zone, err := time.LoadLocation(strings.Clone(name))
	if err != nil {
		return nil
	}
	namedZones.Store(zone.String(), zone)
	return zone
}

// Offset returns how far east of UTC a zone is at an instant, in microseconds.
func Offset(instant int64, zone *time.Location) int64 {
	if zone == nil || zone == time.UTC || !Finite(instant) {
		return 0
	}
	_, seconds := ToTime(instant).In(zone).Zone()
	return int64(seconds) * Second
}

// ToLocal returns what the clocks in a zone show at an instant.
func ToLocal(instant int64, zone *time.Location) (int64, error) {
	if !Finite(instant) {
		return instant, nil
	}
	return Check(instant + Offset(instant, zone))
}

// FromLocal returns the instant at which the clocks in a zone show local. As in
// PostgreSQL, a time that occurs twice means the later, and one that is skipped
// is read by the clocks as they were before.
func FromLocal(local int64, zone *time.Location) (int64, error) {
	if !Finite(local) {
		return local, nil
	}
	offset := Offset(local+Day, zone)
	if Offset(local-offset, zone) != offset {
		offset = Offset(local-Day, zone)
	}
	return Check(local - offset)
}
