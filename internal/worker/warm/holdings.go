package warm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// storeTimeout is how long a store may be silent before the task leaves it out.
const storeTimeout = 5 * time.Second

// holder is one store's list of blocks, as far as it has arrived.
type holder struct {
	name   string
	stream pb.Store_HoldingsClient
	cancel context.CancelFunc
	ids    []byte // packed, so that they compare as the store sorts them
	err    error  // io.EOF after the last
}

// head returns the store's next block, or nil.
func (h *holder) head() []byte {
	for len(h.ids) < block.IDSize && h.err == nil {
		var reply *pb.HoldingsReply
		silence := time.AfterFunc(storeTimeout, h.cancel)
		reply, h.err = h.stream.Recv()
		silence.Stop()
		h.ids = reply.GetIds()
	}
	if h.err != nil {
		return nil
	}
	return h.ids[:block.IDSize]
}

// holdings calls found once for each block of the files that any store has. The files
// must be sorted by inode.
func (a *auditor) holdings(files []file, found func(*file, block.ID) error) error {
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	holders, err := a.ask(ctx, files)
	for err == nil {
		var least []byte
		for _, h := range holders {
			if id := h.head(); id != nil && (least == nil || bytes.Compare(id, least) < 0) {
				least = id
			}
		}
		if least == nil {
			return a.conclude(holders)
		}
		for _, h := range holders {
			if bytes.Equal(h.head(), least) {
				h.ids = h.ids[block.IDSize:]
			}
		}
		var id block.ID
		id, err = block.ParseID(least)
		for len(files) > 0 && files[0].stub.Ino < id.Stub.Ino {
			files = files[1:]
		}
		if err == nil && len(files) > 0 && files[0].stub == id.Stub { // not another version
			err = found(&files[0], id)
		}
	}
	return err
}

// ask starts a call to each store that hasn't failed the task.
func (a *auditor) ask(ctx context.Context, files []file) (holders []*holder, err error) {
	stores, err := a.stores()
	if err != nil {
		return nil, err
	}
	request, last := &pb.HoldingsRequest{InodeSteps: make([]uint64, len(files))}, uint64(0)
	for i, f := range files {
		request.InodeSteps[i], last = uint64(f.stub.Ino)-last, uint64(f.stub.Ino)
	}
	var calls sync.WaitGroup
	for _, store := range stores {
		ctx, cancel := context.WithCancel(ctx)
		h := &holder{name: store.Name, cancel: cancel}
		holders = append(holders, h)
		calls.Go(func() {
			silence := time.AfterFunc(storeTimeout, cancel)
			h.stream, h.err = a.site.Store(store.Address).Holdings(ctx, request)
			silence.Stop()
			h.head()
		})
	}
	calls.Wait()
	return holders, nil
}

// stores returns those that haven't failed the task.
func (a *auditor) stores() ([]*pb.Member, error) {
	current, err := a.site.Current(a.ctx)
	silent := a.totals.report().SilentStores
	return slices.DeleteFunc(slices.Clone(current.GetStores()), func(m *pb.Member) bool { return slices.Contains(silent, m.Name) }), err
}

// conclude notes the stores that failed, and fails if all have.
func (a *auditor) conclude(holders []*holder) error {
	if err := a.ctx.Err(); err != nil {
		return err
	}
	answered, why := false, "none is up"
	for _, h := range holders {
		if errors.Is(h.err, io.EOF) {
			answered = true
		} else {
			a.totals.silent(h.name)
			why = status.Convert(h.err).Message()
		}
	}
	if !answered {
		return noStore(why)
	}
	return nil
}

func noStore(why string) error { return fmt.Errorf("no store answers (%s); see `farsnap status`", why) }
