package datetime

import (
	"strings"
	"time"
)

// A session reads 03/04/2024 by its DateStyle, wherever it reads 12:00 by its time zone: in a literal, a parameter, a
// COPY, a cast or a routine. So the order of the fields travels in the zone. Each zone has a twin with the same rules,
// whose name ends in a mark. No zone can be loaded by that name, and it is never shown, sent or stored.

const dayFirstMark = "\x00DMY"

// IsDayFirst reports whether dates are read with the day before the month.
func IsDayFirst(zone *time.Location) bool { return strings.HasSuffix(zone.String(), dayFirstMark) }

// ZoneName returns the name by which LoadZone finds a zone's rules.
func ZoneName(zone *time.Location) string { return strings.TrimSuffix(zone.String(), dayFirstMark) }

// WithOrder returns the zone that has the same rules, and reads the day first or the month first.
func WithOrder(zone *time.Location, dayFirst bool) *time.Location {
	if IsDayFirst(zone) == dayFirst {
		return zone
	}
	mark := ""
	if dayFirst {
		mark = dayFirstMark
	}
	twin, _ := findMarkedZone(ZoneName(zone), mark) // it has been found before
	return twin
}
