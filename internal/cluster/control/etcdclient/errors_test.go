package etcdclient

import (
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
)

func TestAWriteThatABusyMemberRefusesIsSentAgain(t *testing.T) {
	for _, err := range []error{rpctypes.ErrGRPCRequestTooManyRequests, status.Convert(rpctypes.ErrTooManyRequests).Err()} {
		if !isTransient(err) || !wasRefused(err) {
			t.Errorf("%v is final", err)
		}
	}
}
