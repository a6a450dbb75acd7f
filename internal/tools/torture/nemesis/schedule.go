package nemesis

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// defaultGap between the beginnings of faults gives over forty in 90 s.
const defaultGap = 1400 * time.Millisecond

// longFault is how far a long fault may outlast the lease: enough for a shard to move meanwhile.
const longFault = 12 * time.Second

const noDetail = "-"

// A ScheduledFault is one fault of a schedule. It is self-contained, so a saved schedule keeps
// its meaning when the kinds of fault or their weights change. Which node it hits depends on
// who holds the target role at that moment.
type ScheduledFault struct {
	After    time.Duration // since the beginning of the previous fault
	Kind     string
	Target   string
	Duration time.Duration
	Detail   string // the fault point, or the disk fault that follows a kill-all
	Seed     uint64 // seeds what depends on the moment, such as which file to corrupt
}

// String is one line, which ParseFault reads.
func (o ScheduledFault) String() string {
	return fmt.Sprintf("%v %s %s %v %s %d", o.After, o.Kind, o.Target, o.Duration, o.Detail, o.Seed)
}

// ParseFault reads what String wrote.
func ParseFault(line string) (o ScheduledFault, err error) {
	var after, duration string
	if _, err := fmt.Sscanln(line, &after, &o.Kind, &o.Target, &duration, &o.Detail, &o.Seed); err != nil {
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
	case !slices.Contains(fleetTargets, o.Target):
		return o, fmt.Errorf("there is no role %q", o.Target)
	case !slices.Contains(k.details(o.Target), o.Detail) && !(k.atPoint && slices.Contains(splitPoints, o.Detail)):
		return o, fmt.Errorf("%s has no detail %q", o.Kind, o.Detail)
	}
	return o, nil
}

// Draw lets a seed decide enough faults to fill the duration: of the given kinds, or else of
// all that this binary supports.
func (n *Nemesis) Draw(seed uint64, duration time.Duration, only []string) (schedule []ScheduledFault, err error) {
	var possible []string
	var weighted []kind // each as often as its weight
	for _, k := range kinds {
		if (n.HasHooks || !k.needsHooks) && (n.Machines != nil || !k.simulated) {
			possible = append(possible, k.name)
			if len(only) == 0 && !k.onRequest && (n.isFleet() || n.Splits || !k.fleetOnly) || slices.Contains(only, k.name) {
				weighted = append(weighted, slices.Repeat([]kind{k}, k.weight)...)
			}
		}
	}
	for _, name := range only {
		if !slices.Contains(possible, name) {
			return nil, fmt.Errorf("this binary has no fault %q, only %s", name, strings.Join(possible, ", "))
		}
	}
	random := rand.New(rand.NewPCG(seed, 1<<32))
	targets, meanGap := targets, cmp.Or(n.MeanGap, defaultGap)
	if n.isFleet() {
		targets = fleetTargets
	}
	if n.Bursts {
		return drawBursts(random, duration, only, targets), nil
	}
	for atOnce := n.faultsAtOnce(); duration > 0; {
		var o ScheduledFault
		if len(schedule)%atOnce == 0 {
			o.After = between(random, meanGap/4, meanGap*7/4).Round(time.Millisecond) * time.Duration(atOnce+1) / 2
		}
		k := pick(random, weighted)
		o.Kind, o.Target, o.Seed = k.name, pick(random, targets), random.Uint64()
		// Some end before anyone takes over, and some outlast a lease.
		o.Duration = pick(random, []time.Duration{
			between(random, 100*time.Millisecond, time.Second),
			between(random, time.Second, 2*time.Second),
			n.Lease + between(random, 0, 2*time.Second),
		}).Round(time.Millisecond)
		if n.LongOneIn > 0 && random.IntN(n.LongOneIn) == 0 {
			o.Duration = between(random, n.Lease, n.Lease+longFault).Round(time.Millisecond)
		}
		o.Detail = pick(rand.New(rand.NewPCG(o.Seed, 1)), k.details(o.Target))
		if n.Splits && k.atPoint && random.IntN(2) == 0 {
			o.Target, o.Detail = ShardLeader, pick(random, splitPoints)
		}
		schedule, duration = append(schedule, o), duration-o.After
	}
	return schedule, nil
}

// drawBursts fills the duration with bursts of one fault of each kind. They begin in any order, are
// all in force at some moment, and end in any order. The cluster then has a few seconds to recover.
// Faults that are drawn one by one rarely overlap in threes without keeping the cluster down for good.
func drawBursts(random *rand.Rand, duration time.Duration, names, targets []string) (schedule []ScheduledFault) {
	const longestStagger, longestTail, longestPause = time.Second, 4 * time.Second, 2 * time.Second
	upTo := func(most time.Duration) time.Duration { return between(random, most/20, most).Round(time.Millisecond) }
	for tail := time.Duration(0); duration > 0; {
		burst := make([]ScheduledFault, len(names))
		for i, j := range random.Perm(len(names)) {
			k, _ := kindNamed(names[j]) // Draw has checked the names.
			o := ScheduledFault{After: upTo(longestStagger), Kind: k.name, Target: pick(random, targets), Seed: random.Uint64()}
			o.Detail = pick(random, k.details(o.Target))
			for earlier := range burst[:i] {
				burst[earlier].Duration += o.After
			}
			burst[i] = o
		}
		burst[0].After, tail = tail+upTo(longestPause), 0
		for i := range burst {
			rest := upTo(longestTail)
			burst[i].Duration += rest
			tail, duration = max(tail, rest), duration-burst[i].After
		}
		schedule = append(schedule, burst...)
	}
	return schedule
}

// details returns the possible values of Detail for this kind, each as often as its weight.
func (k kind) details(target string) (choices []string) {
	switch {
	case k.atPoint && k.simulated && furtherPoints[target] != nil:
		return furtherPoints[target]
	case k.atPoint && k.simulated:
		return furtherPoints[anyone]
	case k.atPoint && target == Owner:
		return ChangePoints
	case k.atPoint:
		return writePoints
	case k.name == killAll:
		for _, then := range kinds {
			if then.losesData && !then.onRequest {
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
