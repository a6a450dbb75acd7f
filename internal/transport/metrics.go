package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	messagesSent = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_transport_sent_messages_total",
		Help: "Calls, one-way messages and streams sent to other nodes. Replies are counted apart.",
	}, []string{"method"})

	repliesSent     = counter("sent_replies", "Answers to other nodes' calls.")
	messagesDropped = counter("dropped_messages", "One-way messages dropped for an unreachable peer or a full queue.")
	writes          = counter("writes", "Writes to sockets. One may carry many messages.")
	datagramsSent   = counter("datagrams", "The writes that were datagrams.")
	datagramsMissed = counter("missed_datagrams", "Datagrams that were lost or late, and whose copies came first.")
	bytesSent       = counter("sent_bytes", "Bytes sent to other nodes.")
	bytesReceived   = counter("received_bytes", "Bytes received from other nodes.")
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "ledgerline_transport_" + name + "_total", Help: help})
}
