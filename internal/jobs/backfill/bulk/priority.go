package bulk

// A priority is how the worker process shares the cores with the traffic.
type priority int

const (
	// unconfined is ordinary priority on all cores, for a build that has nobody to spare.
	unconfined priority = iota
	// idle takes only the time in which a core has nothing else to do. The traffic does not feel that.
	idle
	// confined is ordinary priority on as many cores as the pace allows. It is for when idle priority fails.
	confined
)

const (
	// Idle priority has failed if the process has work, and yet gets less than leastIdleCores in hungryChecks checks in a row.
	leastIdleCores, hungryChecks = 0.1, 2
	// It has also failed if many requests are slow for harmfulChecks. The kernel compares priorities
	// only within a control group or session, so it does not protect a node in another on the same cores.
	harmfulChecks = 4
	// It is tried again after confinedChecks.
	confinedChecks = 20
)

// An observation is what a check of the worker process has found.
type observation struct {
	unlimited bool // there is no traffic, or a job goes at full pace
	saturated bool // the cores have no idle time
	hungry    bool // the process has work, and has had less than leastIdleCores
	harmful   bool // many requests are slow
}

// A priorityChooser has no clock: it is given one observation for each check.
type priorityChooser struct {
	current         priority
	hungry, harmful int // checks in a row
	confinedFor     int // more checks
}

func (c *priorityChooser) step(o observation) priority {
	c.hungry, c.harmful = inARow(c.hungry, o.hungry), inARow(c.harmful, o.harmful)
	c.confinedFor--
	switch {
	case o.unlimited:
		c.current = unconfined
	case c.current == idle && (c.hungry >= hungryChecks || c.harmful >= harmfulChecks):
		c.current, c.confinedFor = confined, confinedChecks
	case c.current == idle: // the process saturates the cores itself
	case o.saturated || c.confinedFor > 0:
		c.current = confined
	default:
		c.current, c.hungry, c.harmful = idle, 0, 0
	}
	return c.current
}

func inARow(times int, again bool) int {
	if !again {
		return 0
	}
	return times + 1
}
