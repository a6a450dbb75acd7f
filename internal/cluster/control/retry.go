package control

import (
	"time"

	"ledgerline/internal/base/pgerr"
)

// maxWriteAttempts bounds RetryIdempotent. Each change of etcd's leader can lose one attempt.
// During an outage, each attempt waits for some seconds.
const maxWriteAttempts = 3

// RetryIdempotent makes a write to etcd, and retries it if its outcome is unknown. Use it only for
// writes that do no harm when they are applied twice.
func RetryIdempotent[Reply any](write func() (Reply, error)) (reply Reply, err error) {
	for try := range maxWriteAttempts {
		if try > 0 {
			time.Sleep(retryInterval) // for the client to leave a member that has just stopped
		}
		reply, err = write()
		if !pgerr.Is(err, pgerr.CannotConnectNow) {
			break
		}
	}
	return reply, err
}
