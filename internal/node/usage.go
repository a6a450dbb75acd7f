package node

import (
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/resource/pace"
	"ledgerline/internal/resource/utilization"
)

// A usageMeter tells the replicas how busy their node is.
type usageMeter struct {
	processors utilization.Meter
	admitted   int64
}

func (m *usageMeter) read() replica.Usage {
	before := m.admitted
	m.admitted = admission.Admitted()
	usage := replica.Usage{Busy: m.processors.Read(), Statements: m.admitted - before, Transient: pace.Building()}
	switch {
	case fault.On("node.busy"):
		usage.Busy = 1
	case fault.On("node.idle"):
		usage.Busy = 0
	}
	return usage
}
