package datetime

import (
	"strings"
	"sync"
	"time"
)

//go:generate go run make_abbreviations.go /usr/share/postgresql/15/timezonesets/Default

// An abbreviation is a zone's short name. It has a fixed offset, or, if its meaning has changed over the years,
// follows a zone of the tz database.
type abbreviation struct {
	seconds  int // east of UTC
	isSummer bool
	zone     string
}

// A Zone is what a name means in a timestamp's text and in AT TIME ZONE.
type Zone struct {
	Rules *time.Location
	// meanings is not nil for an abbreviation that follows Rules. It lists the periods that Rules calls by that name,
	// the earliest first. So MSK is Moscow's standard time also in a summer. If the list is empty, Rules applies.
	meanings []meaning
}

type meaning struct{ from, offset int64 }

// ParseZone finds a zone as a timestamp's text and AT TIME ZONE do. They prefer
// an abbreviation, and take even a bare number to be in the POSIX form.
func ParseZone(name string) (Zone, error) {
	switch a := lookUp(abbreviations, name); {
	case a == nil:
		rules, err := findZone(name)
		return Zone{Rules: rules}, err
	case a.zone == "":
		return Zone{Rules: time.FixedZone(name, a.seconds)}, nil
	default:
		return changingZones()[a]()
	}
}

// UsesZoneDatabase reports whether ParseZone takes a name's rules from the tz
// database, where the next edition may change them.
func UsesZoneDatabase(name string) bool {
	if a := lookUp(abbreviations, name); a != nil {
		return a.zone != ""
	}
	name = strings.ToLower(name)
	return zoneDatabase()[zoneKey{name: name}] != nil && !strings.HasPrefix(name, "etc/") // those are fixed offsets
}

// lastListedYear is beyond every change that the tz database lists. Later years repeat a rule.
const lastListedYear = 2100

// changingZones has a loader for each abbreviation that follows a zone.
var changingZones = sync.OnceValue(func() map[*abbreviation]func() (Zone, error) {
	zones := map[*abbreviation]func() (Zone, error){}
	for name, a := range abbreviations {
		if a.zone != "" {
			zones[a] = sync.OnceValues(func() (Zone, error) { return loadChangingZone(name, a.zone) })
		}
	}
	return zones
})

func loadChangingZone(abbreviation, zone string) (Zone, error) {
	rules, err := findZone(zone)
	if err != nil {
		return Zone{}, err
	}
	z := Zone{rules, []meaning{}}
	for t := ToTime(firstDate * Day).In(rules); t.Year() <= lastListedYear; {
		if name, seconds := t.Zone(); strings.EqualFold(name, abbreviation) {
			z.meanings = append(z.meanings, meaning{FromTime(t), int64(seconds) * Second})
		}
		_, end := t.ZoneBounds()
		if !end.After(t) {
			break
		}
		t = end
	}
	return z, nil
}

// meaningAt returns the offset that the abbreviation had last at an instant, or had first.
func (z Zone) meaningAt(instant int64) int64 {
	offset := z.meanings[0].offset
	for _, m := range z.meanings {
		if m.from <= instant {
			offset = m.offset
		}
	}
	return offset
}

// ToLocal returns what the zone's clocks show at an instant.
func (z Zone) ToLocal(instant int64) (int64, error) {
	if len(z.meanings) == 0 || !Finite(instant) {
		return ToLocal(instant, z.Rules)
	}
	return Check(instant + z.meaningAt(instant))
}

// FromLocal returns the instant at which the zone's clocks show local.
func (z Zone) FromLocal(local int64) (int64, error) {
	if len(z.meanings) == 0 || !Finite(local) {
		return FromLocal(local, z.Rules)
	}
	return Check(local - z.meaningAt(local-offsetAtLocal(local, z.Rules)))
}
