package etcdclient

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
)

// Every write to etcd is checked against these limits before it is sent. They are
// within the defaults of a stock etcd, so an operator's own accepts whatever the
// embedded one does. Packages that store what users give them set lower limits of
// their own, so that a write which a job needs in order to finish never meets these.
const (
	// MaxValueBytes bounds one value.
	MaxValueBytes = 1 << 20
	// MaxRequestBytes bounds one request. etcd allows 1.5 MiB, with its own header.
	MaxRequestBytes = 1500 << 10
	// MaxTxnOps bounds the conditions of a transaction, and each of its two branches.
	// As in etcd, a nested transaction gets what its parent has left.
	MaxTxnOps = 128
)

// checkLimits refuses a request that is over a limit. The error is final, and
// nothing has been written.
func checkLimits(request proto.Message) error {
	if size := proto.Size(request); size > MaxRequestBytes {
		return overLimit("a request of %d bytes", size, MaxRequestBytes)
	}
	switch r := request.(type) {
	case *pb.PutRequest:
		return checkPut(r)
	case *pb.TxnRequest:
		return checkTxn(r, 0)
	}
	return nil
}

func checkPut(put *pb.PutRequest) error {
	if size := len(put.GetValue()) - checksumLen; size > MaxValueBytes {
		return overLimit("a value of %d bytes", size, MaxValueBytes)
	}
	return nil
}

func checkTxn(txn *pb.TxnRequest, outerOps int) error {
	if txn == nil {
		return nil
	}
	ops := outerOps + max(len(txn.Compare), len(txn.Success), len(txn.Failure))
	if ops > MaxTxnOps {
		return overLimit("a transaction of %d operations", ops, MaxTxnOps)
	}
	for _, op := range slices.Concat(txn.Success, txn.Failure) {
		if err := checkPut(op.GetRequestPut()); err != nil {
			return err
		}
		if err := checkTxn(op.GetRequestTxn(), ops); err != nil {
			return err
		}
	}
	return nil
}

func overLimit(what string, amount, limit int) error {
	return pgerr.New(pgerr.ProgramLimitExceeded, "the control plane cannot store "+what+": the limit is %d", amount, limit)
}
