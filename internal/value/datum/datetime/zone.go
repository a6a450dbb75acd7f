package datetime

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
)

const (
	// maxOffsetHours bounds the offset in a timestamp's text.
	maxOffsetHours = 15
	// maxZoneSeconds bounds the offset of a zone. PostgreSQL allows just under a week.
	maxZoneSeconds = 7*24*3600 - 1
	// maxZoneName bounds the name of a zone, which is sent to shards with expressions.
	maxZoneName = 255
)

// abbreviations holds the minutes east of UTC of the common short names. It has
// every one that is also the name of a zone, since PostgreSQL prefers the
// abbreviation, and none whose meaning has changed over the years.
var abbreviations = map[string]int{
	"z": 0, "zulu": 0, "ut": 0, "utc": 0, "uct": 0, "gmt": 0,
	"wet": 0, "bst": 60, "cet": 60, "cest": 120, "met": 60, "mest": 120, "eet": 120, "eest": 180,
	"wat": 60, "sast": 120, "eat": 180, "ist": 120, "idt": 180, "pkt": 300, "ict": 420, "hkt": 480, "jst": 540, "kst": 540,
	"awst": 480, "acst": 570, "acdt": 630, "aest": 600, "aedt": 660, "nzst": 720, "nzdt": 780,
	"hst": -600, "akst": -540, "akdt": -480, "pst": -480, "pdt": -420, "mst": -420, "mdt": -360,
	"cst": -360, "cdt": -300, "est": -300, "edt": -240, "ast": -240, "adt": -180, "nst": -210, "ndt": -150, "brt": -180,
}

// LoadZone finds a zone as SET TimeZone does. A number of hours ("-8") and an
// interval ("INTERVAL '-08:00'") count east from UTC. Anything else is a name in
// the tz database or a POSIX zone ("UTC+8", "+08:00"), which counts west.
//
// The result's name is what SHOW gives, and loading it gives the same zone.
func LoadZone(name string) (*time.Location, error) {
	if m := intervalZone.FindStringSubmatch(name); m != nil {
		offset, err := ParseInterval(m[1])
		if err != nil {
			return nil, err
		}
		return ZoneAt(offset)
	}
	if hours, err := strconv.ParseFloat(strings.TrimLeft(name, spaces), 64); err == nil {
		return offsetZone(math.Trunc(hours * 3600))
	}
	return findZone(name)
}

var intervalZone = regexp.MustCompile(`(?i)^interval\s*'([^']*)'$`)

// ZoneAt returns the zone that is always the given interval east of UTC.
func ZoneAt(offset Interval) (*time.Location, error) {
	if offset.Months != 0 || offset.Days != 0 {
		return nil, pgerr.New(pgerr.InvalidParameterValue, "a time zone interval must not include months or days")
	}
	return offsetZone(float64(offset.Micros / Second))
}

// offsetZone names a fixed zone in the POSIX form, as in "<-08>+08".
func offsetZone(secondsEast float64) (*time.Location, error) {
	if !(math.Abs(secondsEast) <= maxZoneSeconds) {
		return nil, pgerr.New(pgerr.InvalidParameterValue, "the time zone's offset from UTC is out of range")
	}
	clock := string(AppendTime(nil, uint64(math.Abs(secondsEast))*uint64(Second)))
	for range 2 {
		clock = strings.TrimSuffix(clock, ":00")
	}
	if secondsEast < 0 {
		return findZone(fmt.Sprintf("<-%s>+%[1]s", clock))
	}
	return findZone(fmt.Sprintf("<+%s>-%[1]s", clock))
}

// ParseZone finds a zone as a timestamp's text and AT TIME ZONE do. They know
// abbreviations, and take even a bare number to be in the POSIX form.
func ParseZone(name string) (*time.Location, error) {
	if minutes, ok := abbreviations[strings.ToLower(name)]; ok {
		return time.FixedZone(name, minutes*60), nil
	}
	return findZone(name)
}

// UsesZoneDatabase reports whether ParseZone takes a name's rules from the tz
// database, where the next edition may change them.
func UsesZoneDatabase(name string) bool {
	name = strings.ToLower(name)
	_, abbreviated := abbreviations[name]
	return !abbreviated && zoneDatabase()[name] != nil && !strings.HasPrefix(name, "etc/") // those are fixed offsets
}

func findZone(name string) (*time.Location, error) {
	if strings.EqualFold(name, "UTC") {
		return time.UTC, nil
	}
	if load := zoneDatabase()[strings.ToLower(name)]; load != nil {
		return load()
	}
	if zone := posixZone(name); zone != nil {
		return zone, nil
	}
	return nil, pgerr.New(pgerr.InvalidParameterValue, `time zone "%s" not recognized`, name)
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
