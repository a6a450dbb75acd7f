package etcdclient

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"ledgerline/internal/base/pgerr"
)

// etcd's database has no checksums, and a member that falls behind receives a copy of another's
// whole database. So one corrupt byte could spread to the catalog on every member. The client
// therefore appends a checksum of key and value to each value that it stores, and strips it from
// each that it reads. Values of equal length still compare as they would without it.

const checksumLen = len("\n") + 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func withChecksum(key, value []byte) []byte {
	sum := crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
	return fmt.Appendf(slices.Clip(value), "\n%08x", sum)
}

// StripChecksum checks a stored value, and strips its checksum.
func StripChecksum(kv *mvccpb.KeyValue) error {
	value := kv.Value[:max(0, len(kv.Value)-checksumLen)]
	if !bytes.Equal(withChecksum(kv.Key, value), kv.Value) {
		return pgerr.New(pgerr.DataCorrupted, "the value of %q in etcd fails its checksum", kv.Key)
	}
	kv.Value = value
	return nil
}

// addChecksums appends a checksum to each value that a request puts, or compares with.
func addChecksums(request any) {
	switch r := request.(type) {
	case *pb.PutRequest:
		if r != nil {
			r.Value = withChecksum(r.Key, r.Value)
		}
	case *pb.TxnRequest:
		if r == nil {
			return
		}
		for _, compare := range r.Compare {
			if compare.Target == pb.Compare_VALUE {
				compare.TargetUnion = &pb.Compare_Value{Value: withChecksum(compare.Key, compare.GetValue())}
			}
		}
		for _, op := range slices.Concat(r.Success, r.Failure) {
			addChecksums(op.GetRequestPut())
			addChecksums(op.GetRequestTxn())
		}
	}
}

// stripChecksums verifies and strips the checksum of every value in a reply.
func stripChecksums(reply any) error {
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
				if err := stripChecksums(part); err != nil {
					return err
				}
			}
		}
	}
	for _, kv := range kvs {
		if len(kv.GetValue()) == 0 { // it was not asked for
			continue
		}
		if err := StripChecksum(kv); err != nil {
			return err
		}
	}
	return nil
}
