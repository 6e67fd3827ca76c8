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
	"farsnap/internal/rpc/site"
)

// storeTimeout is how long a store may be silent before the task leaves it out.
const storeTimeout = 5 * time.Second

// holder is one store's list of blocks, as far as it has arrived.
type holder struct {
	name   string
	store  pb.StoreClient
	ctx    context.Context
	cancel context.CancelFunc
	files  []file                  // those that the list has yet to pass
	whole  bool                    // the store counts as silent if one of its disks is
	stream pb.Store_HoldingsClient // nil after a failure
	ids    []byte                  // packed, so that they compare as the store sorts them
	last   []byte                  // the one that pop last took
	err    error                   // io.EOF after the last
}

// head returns the store's next block, or nil.
func (h *holder) head() []byte {
	if len(h.ids) < block.IDSize && h.err == nil {
		h.err = site.Persist(h.ctx, site.ReportPatience, h.receive)
	}
	if h.err != nil {
		return nil
	}
	return h.ids[:block.IDSize]
}

// pop passes the head. The files are those from its inode on.
func (h *holder) pop(files []file) {
	h.files, h.last, h.ids = files, h.ids[:block.IDSize], h.ids[block.IDSize:]
}

// receive waits for more blocks. After a failure it asks again from the last block's file, and skips what it has had.
func (h *holder) receive() (err error) {
	silence := time.AfterFunc(storeTimeout, h.cancel)
	defer silence.Stop()
	if h.stream == nil {
		request := holdingsRequest(h.files)
		request.Whole = h.whole
		h.stream, err = h.store.Holdings(h.ctx, request)
	}
	for err == nil && len(h.ids) < block.IDSize {
		var reply *pb.HoldingsReply
		silence.Reset(storeTimeout)
		reply, err = h.stream.Recv()
		for h.ids = reply.GetIds(); len(h.ids) >= block.IDSize && bytes.Compare(h.ids[:block.IDSize], h.last) <= 0; {
			h.ids = h.ids[block.IDSize:]
		}
	}
	if err != nil {
		h.stream = nil
	}
	return err
}

func holdingsRequest(files []file) *pb.HoldingsRequest {
	request, last := &pb.HoldingsRequest{InodeSteps: make([]uint64, len(files))}, uint64(0)
	for i, f := range files {
		request.InodeSteps[i], last = uint64(f.stub.Ino)-last, uint64(f.stub.Ino)
	}
	return request
}

// holdings calls found once for each block of the files that any store has, and returns the stores
// that it skipped or didn't hear to the end. The files must be sorted by inode.
func (a *auditor) holdings(files []file, skip []string, found func(*file, block.ID) error) (silent []string, err error) {
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	holders, err := a.ask(ctx, files, skip)
	for err == nil {
		var least []byte
		for _, h := range holders {
			if id := h.head(); id != nil && (least == nil || bytes.Compare(id, least) < 0) {
				least = id
			}
		}
		if least == nil {
			return a.conclude(holders, skip)
		}
		var id block.ID
		id, err = block.ParseID(least)
		for len(files) > 0 && files[0].stub.Ino < id.Stub.Ino {
			files = files[1:]
		}
		for _, h := range holders {
			if bytes.Equal(h.head(), least) {
				h.pop(files)
			}
		}
		if err == nil && len(files) > 0 && files[0].stub == id.Stub { // not another version
			err = found(&files[0], id)
		}
	}
	return nil, err
}

// ask waits for each store's first blocks.
func (a *auditor) ask(ctx context.Context, files []file, skip []string) (holders []*holder, err error) {
	stores, err := a.stores(skip)
	if err != nil {
		return nil, err
	}
	var calls sync.WaitGroup
	for _, store := range stores {
		ctx, cancel := context.WithCancel(ctx)
		h := &holder{name: store.Name, store: a.site.Store(store.Address), ctx: ctx, cancel: cancel, files: files, whole: a.evicting}
		holders = append(holders, h)
		calls.Go(func() { h.head() })
	}
	calls.Wait()
	return holders, nil
}

func (a *auditor) stores(skip []string) ([]*pb.Member, error) {
	current, err := a.site.Current(a.ctx)
	return slices.DeleteFunc(slices.Clone(current.GetStores()), func(m *pb.Member) bool { return slices.Contains(skip, m.Name) }), err
}

// conclude adds the stores that failed to the skipped, and fails if none is left.
func (a *auditor) conclude(holders []*holder, skipped []string) (silent []string, err error) {
	if err := a.ctx.Err(); err != nil {
		return nil, err
	}
	silent, answered, why := slices.Clone(skipped), false, "none is up"
	for _, h := range holders {
		if errors.Is(h.err, io.EOF) {
			answered = true
		} else {
			silent, why = append(silent, h.name), status.Convert(h.err).Message()
		}
	}
	if !answered {
		return silent, noStore(why)
	}
	return silent, nil
}

func noStore(why string) error { return fmt.Errorf("no store answers (%s); see `farsnap status`", why) }
