package etcdclient

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"ledgerline/internal/pgerr"
)

// etcd's database has no checksums, and a member that falls behind copies
// another's whole. So one bad byte could become the catalog of every member.
// Each value is therefore stored with a checksum of itself and its key. Callers
// never see it. Values of one length still compare as they did without it.

const sealLen = len("\n") + 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sealed(key, value []byte) []byte {
	sum := crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
	return fmt.Appendf(slices.Clip(value), "\n%08x", sum)
}

// Unseal checks a stored value, and strips its checksum.
func Unseal(kv *mvccpb.KeyValue) error {
	value := kv.Value[:max(0, len(kv.Value)-sealLen)]
	if !bytes.Equal(sealed(kv.Key, value), kv.Value) {
		return pgerr.New(pgerr.DataCorrupted, "the value of %q in etcd fails its checksum", kv.Key)
	}
	kv.Value = value
	return nil
}

// sealRequest seals the values that a request puts, or compares with.
func sealRequest(request any) {
	switch r := request.(type) {
	case *pb.PutRequest:
		if r != nil {
			r.Value = sealed(r.Key, r.Value)
		}
	case *pb.TxnRequest:
		if r == nil {
			return
		}
		for _, compare := range r.Compare {
			if compare.Target == pb.Compare_VALUE {
				compare.TargetUnion = &pb.Compare_Value{Value: sealed(compare.Key, compare.GetValue())}
			}
		}
		for _, op := range slices.Concat(r.Success, r.Failure) {
			sealRequest(op.GetRequestPut())
			sealRequest(op.GetRequestTxn())
		}
	}
}

// unsealReply unseals every value in a reply.
func unsealReply(reply any) error {
	var kvs []*mvccpb.KeyValue
	switch r := reply.(type) {
	case *pb.RangeResponse:
		kvs = r.GetKvs()
	case *pb.PutResponse:
		kvs = append(kvs, r.GetPrevKv())
	case *pb.DeleteRangeResponse:
		kvs = r.GetPrevKvs()
	case *pb.TxnResponse:
		for _, op := range r.GetResponses() {
			for _, part := range []any{op.GetResponseRange(), op.GetResponsePut(), op.GetResponseDeleteRange(), op.GetResponseTxn()} {
				if err := unsealReply(part); err != nil {
					return err
				}
			}
		}
	}
	for _, kv := range kvs {
		if len(kv.GetValue()) == 0 { // it was not asked for
			continue
		}
		if err := Unseal(kv); err != nil {
			return err
		}
	}
	return nil
}
