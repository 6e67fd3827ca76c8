package quorum

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
)

// Quiet begins the keys whose changes don't close Changed.
const Quiet = "~"

// CallTimeout is how long a call waits for a majority. It is a little shorter than a
// caller's, so that the caller hears the reason.
const CallTimeout = 1800 * time.Millisecond

const (
	retryDelay = 10 * time.Millisecond
	sealSize   = 8
)

// ErrUnavailable means that no majority answered in time. A write may still
// take effect. Its gRPC code is UNAVAILABLE.
var ErrUnavailable = status.Error(codes.Unavailable,
	"this catalog node has no majority behind it; `farsnap status` says which nodes to start")

var errAgain = errors.New("the transaction must run again")

// Tx is one transaction. It reads the state at one revision, and doesn't see its
// own writes. The first failure is kept, and ends the transaction.
type Tx struct {
	e        *etcd
	revision int64             // etcd's
	read     map[string][]byte // sealed; nil for an absent key
	written  map[string][]byte // sealed; nil deletes
	err      error
}

// Do runs fn on a linearizable view of the state, then commits its writes if no
// key that it got has changed; otherwise it runs fn again. An error from fn
// drops the writes. fn must be safe to run after its own writes have committed.
// After a nil result, what fn read and wrote is on a majority of the nodes' disks.
func (m *Member) Do(ctx context.Context, fn func(*Tx) error) error {
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	limit := time.AfterFunc(CallTimeout, cancel)
	defer limit.Stop()
	// Only waits count. A change that a starved node computes for longer than the limit would
	// otherwise be computed again at each of the caller's tries, and never be committed.
	deadline := time.Now().Add(CallTimeout)
	untimed := func(tx *Tx) error {
		limit.Stop()
		began := time.Now()
		err := fn(tx)
		deadline = deadline.Add(time.Since(began))
		limit.Reset(time.Until(deadline))
		return err
	}
	for {
		changed := m.Changed()
		if e, phase := m.current(); phase == pb.Standing_PHASE_SERVING {
			err := e.do(limited, untimed)
			if err == nil {
				err = e.repeat(limited, func() error { return m.confirm(limited, e) })
			}
			if !errors.Is(err, ErrUnavailable) {
				return err
			}
		}
		select {
		case <-changed:
		case <-limited.Done():
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return ErrUnavailable
		}
	}
}

// do is Do on one etcd member, with only etcd's promise of a majority.
func (e *etcd) do(ctx context.Context, fn func(*Tx) error) error {
	return e.repeat(ctx, func() error { return e.attempt(ctx, fn) })
}

// repeat runs step while it returns errAgain, until ctx ends or the member stops.
func (e *etcd) repeat(ctx context.Context, step func() error) error {
	for {
		if err := step(); !errors.Is(err, errAgain) {
			return err
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return ErrUnavailable
		case <-e.StoppingNotify():
			return ErrUnavailable
		}
	}
}

func (e *etcd) attempt(ctx context.Context, fn func(*Tx) error) error {
	if e.LinearizableReadNotify(ctx) != nil {
		return errAgain
	}
	tx, err := e.view(fn)
	if err != nil {
		return err
	}
	return tx.commit(ctx)
}

// view runs fn on this member's own copy, however stale.
func (e *etcd) view(fn func(*Tx) error) (*Tx, error) {
	e.reading.RLock()
	defer e.reading.RUnlock()
	if e.closed {
		return nil, ErrUnavailable
	}
	tx := &Tx{e: e, revision: e.KV().Rev(), read: map[string][]byte{}, written: map[string][]byte{}}
	err := fn(tx)
	if tx.err != nil {
		return nil, tx.err
	}
	return tx, err
}

// Revision rises with every change, across epochs too.
func (tx *Tx) Revision() int64 { return tx.e.epoch + tx.revision }

// Founded is when the cluster last started from its nodes' disks.
func (tx *Tx) Founded() time.Time { return time.UnixMicro(tx.e.epoch) }

// Young reports that this node has served only for a moment since the founding.
func (tx *Tx) Young() bool { return !tx.e.settled.Load() }

// Fresh reports that all nodes had stopped, and this one has served only for a
// moment since. Their disks may all have been old, and nobody who knows better has
// had time to say so.
func (tx *Tx) Fresh() bool { return tx.Young() && tx.Roster().Refounded }

// Get decodes key's value into message and reports whether it exists. The commit
// is conditional on the answer.
func (tx *Tx) Get(key string, message proto.Message) bool {
	sealed, got := tx.read[key]
	if !got {
		sealed = tx.sealedAt(key, tx.revision)
		tx.read[key] = sealed
	}
	if sealed != nil {
		tx.decode(key, sealed, message)
	}
	return sealed != nil
}

func (tx *Tx) sealedAt(key string, revision int64) []byte {
	for _, kv := range tx.scan(key, "", mvcc.RangeOptions{Rev: revision}).KVs {
		return kv.Value
	}
	return nil
}

// List yields the keys under a prefix in order, without it, and their values.
// The commit is not conditional on them.
func List[T any, M interface {
	*T
	proto.Message
}](tx *Tx, prefix string) iter.Seq2[string, M] {
	return ListFrom[T, M](tx, prefix, "", 0)
}

// ListFrom is List that begins at the key prefix+first, and yields at most limit keys, unless that is 0.
func ListFrom[T any, M interface {
	*T
	proto.Message
}](tx *Tx, prefix, first string, limit int) iter.Seq2[string, M] {
	return func(yield func(string, M) bool) {
		for _, kv := range tx.scan(prefix+first, prefix+"\xff", mvcc.RangeOptions{Limit: int64(limit)}).KVs {
			message := M(new(T))
			tx.decode(string(kv.Key), kv.Value, message)
			if !yield(string(kv.Key[len(prefix):]), message) {
				return
			}
		}
	}
}

// Put sets key, which must be UTF-8.
func (tx *Tx) Put(key string, message proto.Message) {
	value, err := proto.Marshal(message)
	tx.fail(err)
	tx.written[key] = append(binary.LittleEndian.AppendUint64(nil, checksum(key, value)), value...)
}

// Delete removes key.
func (tx *Tx) Delete(key string) { tx.written[key] = nil }

func (tx *Tx) fail(err error) {
	if tx.err == nil {
		tx.err = err
	}
}

// scan reads only the key from if to is empty.
func (tx *Tx) scan(from, to string, options mvcc.RangeOptions) *mvcc.RangeResult {
	// A concurrent read first copies all of etcd's recent writes, which in a burst costs far more than one key.
	mode, end := mvcc.SharedBufReadTxMode, []byte(nil)
	if to != "" {
		mode, end = mvcc.ConcurrentReadTxMode, []byte(to)
	}
	if options.Limit == 1 {
		mode = mvcc.SharedBufReadTxMode
	}
	read := tx.e.KV().Read(mode, traceutil.TODO())
	defer read.End()
	options.Rev = cmp.Or(options.Rev, tx.revision)
	result, err := read.Range(context.Background(), []byte(from), end, options)
	if err != nil { // the revision has been compacted
		tx.fail(errAgain)
		return &mvcc.RangeResult{}
	}
	return result
}

func (tx *Tx) decode(key string, sealed []byte, message proto.Message) {
	value, err := unseal(key, sealed)
	if err != nil {
		tx.e.abandon(err)
		tx.fail(ErrUnavailable)
	}
	tx.fail(proto.Unmarshal(value, message))
}

// commit compares values, not revisions, so that saved.replay needs only a map.
func (tx *Tx) commit(ctx context.Context) error {
	if len(tx.written) == 0 {
		return nil
	}
	request := &etcdserverpb.TxnRequest{}
	for key, sealed := range tx.read {
		condition := &etcdserverpb.Compare{Key: []byte(key), TargetUnion: &etcdserverpb.Compare_Version{}} // absent
		if sealed != nil {
			condition.Target, condition.TargetUnion = etcdserverpb.Compare_VALUE, &etcdserverpb.Compare_Value{Value: sealed}
		}
		request.Compare = append(request.Compare, condition)
	}
	for key, sealed := range tx.written {
		op := &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{
			RequestPut: &etcdserverpb.PutRequest{Key: []byte(key), Value: sealed},
		}}
		if sealed == nil {
			op.Request = &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: []byte(key)}}
		}
		request.Success = append(request.Success, op)
	}
	switch reply, err := tx.e.Txn(ctx, request); {
	case errors.Is(err, etcderrors.ErrRequestTooLarge):
		return status.Errorf(codes.ResourceExhausted, "one change of the site's state can't be over %d MiB", maxRequestBytes>>20)
	case err != nil || !reply.Succeeded:
		return errAgain
	}
	tx.e.pad(proto.Size(request) / entryBytes)
	return nil
}

// Values are sealed with a checksum because etcd's database has none.
func checksum(key string, value []byte) uint64 { return xxh3.HashSeed(value, xxh3.HashString(key)) }

func unseal(key string, sealed []byte) ([]byte, error) {
	if len(sealed) < sealSize || binary.LittleEndian.Uint64(sealed) != checksum(key, sealed[sealSize:]) {
		return nil, fmt.Errorf("the value of %q is %w", key, durable.ErrDamaged)
	}
	return sealed[sealSize:], nil
}
