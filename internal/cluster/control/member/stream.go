package member

import (
	"net/http"
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// timeOutStreams makes a member close a stream from a peer that has been silent for 5 s, and open
// another. After a partition, TCP may stay silent on the old connection for as long as that lasted.
//
// etcd means to do so, and sends heartbeats on each stream. But it puts the timeout in its HTTP
// transport's Dial, which package http ignores because DialContext is set too. etcd has no hook for
// that transport, so it is found by reflection. It is in use already, and RegisterProtocol is the
// one safe way to change it. TestASilentStreamIsOpenedAgain fails if a new etcd differs.
func timeOutStreams(etcd *etcdserver.EtcdServer) {
	peers := reflect.ValueOf(etcd).Elem().FieldByName("r").FieldByName("transport").Elem().Elem()
	field := peers.FieldByName("streamRt").Elem()
	if field.Type() != reflect.TypeFor[*http.Transport]() {
		return
	}
	streams := (*http.Transport)(field.UnsafePointer())
	timed := streams.Clone()
	timed.DialContext = nil
	streams.RegisterProtocol("http", timed)
	streams.RegisterProtocol("https", timed)
}
