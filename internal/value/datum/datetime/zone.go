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

// machineZone matches the further files that PostgreSQL may find in its machine's tz database.
var machineZone = regexp.MustCompile(`(?i)^(right/.*|localtime|posixrules)$`)

func findZone(name string) (*time.Location, error) { return findMarkedZone(name, "") }

// findMarkedZone gives the zone a name that ends in mark (day_first.go).
func findMarkedZone(name, mark string) (*time.Location, error) {
	if strings.EqualFold(name, "UTC") && mark == "" {
		return time.UTC, nil
	}
	if load := zoneDatabase()[zoneKey{strings.TrimPrefix(strings.ToLower(name), "posix/"), mark}]; load != nil {
		return load()
	}
	if machineZone.MatchString(name) {
		return nil, pgerr.Unsupported("the time zone %s", name)
	}
	if zone := posixZone(name, mark); zone != nil {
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
	return Check(local - offsetAtLocal(local, zone))
}

func offsetAtLocal(local int64, zone *time.Location) int64 {
	offset := Offset(local+Day, zone)
	if Offset(local-offset, zone) != offset {
		return Offset(local-Day, zone)
	}
	return offset
}

// isFixed reports whether a zone has only ever had one offset. Any other began with a local mean time, or has a summer.
func isFixed(zone *time.Location) bool {
	winter := Offset(0, zone)
	return Offset(182*Day, zone) == winter && Offset(-1000*365*Day, zone) == winter
}
