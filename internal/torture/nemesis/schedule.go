package nemesis

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// meanGap between the beginnings of faults gives over forty in 90 s.
const meanGap = 1400 * time.Millisecond

const noDetail = "-"

// An Order is one fault of a schedule. It names all that it needs, so it means
// the same whatever kinds and weights later schedules are drawn from. Whom it
// hits depends on who holds the role at that moment.
type Order struct {
	After    time.Duration // the beginning of the one before
	Kind     string
	Aim      string
	Duration time.Duration
	Detail   string // the point of a trap, or the bad disk that follows a kill of all
	Chance   uint64 // seeds what depends on the moment, such as which file to corrupt
}

// String is one line, which ParseOrder reads.
func (o Order) String() string {
	return fmt.Sprintf("%v %s %s %v %s %d", o.After, o.Kind, o.Aim, o.Duration, o.Detail, o.Chance)
}

// ParseOrder reads what String wrote.
func ParseOrder(line string) (o Order, err error) {
	var after, duration string
	if _, err := fmt.Sscanln(line, &after, &o.Kind, &o.Aim, &duration, &o.Detail, &o.Chance); err != nil {
		return o, err
	}
	if o.After, err = time.ParseDuration(after); err != nil {
		return o, err
	}
	if o.Duration, err = time.ParseDuration(duration); err != nil {
		return o, err
	}
	k, known := kindNamed(o.Kind)
	switch {
	case !known:
		return o, fmt.Errorf("there is no fault %q", o.Kind)
	case !slices.Contains(fleetAims, o.Aim):
		return o, fmt.Errorf("there is no role %q", o.Aim)
	case !slices.Contains(k.details(o.Aim), o.Detail):
		return o, fmt.Errorf("%s has no detail %q", o.Kind, o.Detail)
	}
	return o, nil
}

// Draw lets a seed decide enough faults to fill the duration: of the given
// kinds, or else of all that these nodes can suffer.
func (n *Nemesis) Draw(seed uint64, duration time.Duration, only []string) (schedule []Order, err error) {
	var possible []string
	var urn []kind // each as often as its weight
	for _, k := range kinds {
		if n.Hooked || !k.hooked {
			possible = append(possible, k.name)
			if len(only) == 0 && (n.isFleet() || !k.ofFleets) || slices.Contains(only, k.name) {
				urn = append(urn, slices.Repeat([]kind{k}, k.weight)...)
			}
		}
	}
	for _, name := range only {
		if !slices.Contains(possible, name) {
			return nil, fmt.Errorf("this binary has no fault %q, only %s", name, strings.Join(possible, ", "))
		}
	}
	random := rand.New(rand.NewPCG(seed, 1<<32))
	aims := aims
	if n.isFleet() {
		aims = fleetAims
	}
	for volley := n.volley(); duration > 0; {
		var o Order
		if len(schedule)%volley == 0 {
			o.After = between(random, meanGap/4, meanGap*7/4).Round(time.Millisecond) * time.Duration(volley+1) / 2
		}
		k := pick(random, urn)
		o.Kind, o.Aim, o.Chance = k.name, pick(random, aims), random.Uint64()
		// Some end before anyone takes over, and some outlast a lease.
		o.Duration = pick(random, []time.Duration{
			between(random, 100*time.Millisecond, time.Second),
			between(random, time.Second, 2*time.Second),
			n.Lease + between(random, 0, 2*time.Second),
		}).Round(time.Millisecond)
		o.Detail = pick(rand.New(rand.NewPCG(o.Chance, 1)), k.details(o.Aim))
		schedule, duration = append(schedule, o), duration-o.After
	}
	return schedule, nil
}

// details returns what an Order of this kind may say, each as often as its weight.
func (k kind) details(aim string) (choices []string) {
	switch {
	case k.trap && aim == Owner:
		return ChangePoints
	case k.trap:
		return writePoints
	case k.name == killAll:
		for _, then := range kinds {
			if then.losesData {
				choices = append(choices, then.name, noDetail)
			}
		}
		return choices
	}
	return []string{noDetail}
}

func kindNamed(name string) (kind, bool) {
	i := slices.IndexFunc(kinds, func(k kind) bool { return k.name == name })
	if i < 0 {
		return kind{}, false
	}
	return kinds[i], true
}
