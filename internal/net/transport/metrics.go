package transport

import (
	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/promauto"
)

var (
	slowSpells = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_transport_slow_spells_total", Help: "Times that this node's peers found it much slower than each other.",
	})
	suspicions = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_transport_suspicions_total", Help: "Times that a peer was silent for long enough to be suspected of having failed.",
	})
	messagesSent = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_transport_sent_messages_total",
		Help: "Calls, one-way messages and streams sent to other nodes. Replies are counted apart.",
	}, []string{"method"})

	repliesSent     = counter("sent_replies", "Answers to other nodes' calls.")
	messagesDropped = counter("dropped_messages", "One-way messages dropped for an unreachable peer or a full queue.")
	detours         = counter("detours", "Times that this node began to reach a peer through another, because their link was cut.")
	writes          = counter("writes", "Writes to sockets. One may carry many messages.")
	bytesSent       = counter("sent_bytes", "Bytes sent to other nodes.")
	bytesReceived   = counter("received_bytes", "Bytes received from other nodes.")
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "ledgerline_transport_" + name + "_total", Help: help})
}
