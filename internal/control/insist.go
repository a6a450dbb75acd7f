package control

import (
	"time"

	"ledgerline/internal/pgerr"
)

// insistence is how often a write is tried. One is lost with each change of
// etcd's leader. In an outage, each try waits for some seconds.
const insistence = 3

// Insist makes a write to etcd, and makes it again if its outcome is unknown.
// The Plane never does that by itself, so this is for writes that do no harm
// when applied twice.
func Insist[Reply any](write func() (Reply, error)) (reply Reply, err error) {
	for try := range insistence {
		if try > 0 {
			time.Sleep(retryInterval) // for the client to leave a member that has just stopped
		}
		if reply, err = write(); !pgerr.Is(err, pgerr.CannotConnectNow) {
			break
		}
	}
	return reply, err
}
