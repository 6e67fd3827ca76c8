package quorum

import (
	"context"
	"math/rand/v2"
	"sync"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

// etcd bounds its log, which it has in memory, and its history only by their numbers of entries. So a
// large change is followed by a tiny one for each entryBytes of it, which makes those bounds hold in bytes too.
const (
	entryBytes = 32 << 10
	padKey     = Quiet + "pad"
)

func (e *etcd) pad(entries int) {
	if entries == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(e.ctx, CallTimeout)
	defer cancel()
	var writes sync.WaitGroup
	for range entries {
		writes.Go(func() {
			tx := &Tx{e: e, written: map[string][]byte{}}
			tx.Put(padKey, wrapperspb.UInt64(rand.Uint64())) // saved.catchUp tells transactions apart by their values.
			_ = tx.commit(ctx)                               // The change itself is made.
		})
	}
	writes.Wait()
}
