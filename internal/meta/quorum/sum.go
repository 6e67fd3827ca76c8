package quorum

import (
	"context"
	"encoding/binary"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// A value's checksum shows that it has changed, but not that it is missing. So the leader
// adds up all checksums from time to time, and saved.load checks the sum.
const (
	sumKey = Quiet + "sum"
	// sumEvery is in revisions. A sum can be checked until its revision is compacted.
	sumEvery = keptRevisions / 4
)

// keepSum runs until the member stops.
func (e *etcd) keepSum() {
	for monitor.Sleep(e.ctx, settleTime) {
		if e.leading() {
			_ = e.writeSum(e.ctx, sumEvery) // The next round tries again.
		}
	}
}

// writeSum records the sum, unless one of the last so many revisions has one.
func (e *etcd) writeSum(ctx context.Context, within int64) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return e.do(ctx, func(tx *Tx) error {
		last := &pb.StateSum{}
		if tx.Get(sumKey, last); last.Epoch != e.epoch {
			last.Revision = 0
		}
		if tx.revision-last.Revision < within {
			return nil
		}
		tx.Put(sumKey, &pb.StateSum{Epoch: e.epoch, Revision: tx.revision, Sum: tx.sumAfter(last)})
		return nil
	})
}

// sumAfter goes on from an earlier sum, if the values of its revision are still there.
func (tx *Tx) sumAfter(last *pb.StateSum) (sum uint64) {
	changed, known := tx.ChangedSince(Cursor{last.Epoch, last.Revision})
	if known && last.Revision >= tx.e.KV().FirstRev() {
		for key := range changed {
			sum += sealOf(tx.sealedAt(key, tx.revision)) - sealOf(tx.sealedAt(key, last.Revision))
		}
		return last.Sum + sum
	}
	for _, kv := range tx.scan("", "\xff", mvcc.RangeOptions{}).KVs {
		sum += sealOf(kv.Value)
	}
	return sum
}

// contradicts reports whether a recorded sum differs from the one found at its revision.
// A founding copies the sum of the epoch before, with all other values.
func contradicts(sealed []byte, epoch int64, found map[int64]uint64) bool {
	recorded := &pb.StateSum{}
	value, err := unseal(sumKey, sealed)
	if err != nil || proto.Unmarshal(value, recorded) != nil {
		return true
	}
	sum, known := found[recorded.Revision]
	return recorded.Epoch == epoch && known && sum != recorded.Sum
}

func sealOf(sealed []byte) uint64 {
	if len(sealed) < sealSize {
		return 0
	}
	return binary.LittleEndian.Uint64(sealed)
}
