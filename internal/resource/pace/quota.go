package pace

import (
	"math"
	"time"

	"ledgerline/internal/base/machine"
)

// Idle priority means nothing to a control group's CPU quota. If the worker process uses that up, the kernel
// stops the node too, for the rest of a period of 100 ms. So the worker's share is bounded by what the quota has left.

const (
	// usableQuota leaves a part of the quota for the traffic's bursts.
	usableQuota = 0.8
	// quotaGain is the part of what is left that a worker claims at one time. Several nodes may share the quota.
	quotaGain = 0.5
)

// A quotaMeter measures what is left of the quota.
type quotaMeter struct{ used time.Duration }

// read returns how many cores the worker process may use, which may be infinite. In the time since the last reading
// the node has used nodeCores, and its worker workerCores.
func (m *quotaMeter) read(elapsed time.Duration, nodeCores, workerCores float64) float64 {
	quota, used := machine.Current().CPUQuota()
	all := max(float64(used-m.used)/float64(elapsed), nodeCores+workerCores)
	if m.used == 0 {
		all = nodeCores + workerCores
	}
	m.used = used
	return shareOfQuota(quota, all, workerCores)
}

// shareOfQuota has a minimum, so that work ends under any load.
func shareOfQuota(quota, allCores, workerCores float64) float64 {
	if quota == 0 {
		return math.Inf(1)
	}
	return max(workerCores+quotaGain*(usableQuota*quota-allCores), quota/minShareDivisor)
}
