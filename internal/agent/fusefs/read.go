package fusefs

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// When read-ahead fails, the kernel at once asks again for the page that each
// reader waits on. Waiting in full for that would double the read timeout.
const (
	// retryWindow is how soon after a failure such a request comes.
	retryWindow = 100 * time.Millisecond
	// retryPatience is enough for data that has arrived since.
	retryPatience = 2 * time.Millisecond
)

// Read implements fuse.RawFileSystem.
func (f *FS) Read(cancel <-chan struct{}, in *fuse.ReadIn, out []byte) (fuse.ReadResult, fuse.Status) {
	reads.Inc()
	call := f.begin(cancel, &in.InHeader)
	var ctx context.Context = call
	retry := f.failures.covers(in)
	if retry {
		var stop context.CancelFunc
		ctx, stop = context.WithTimeout(call, retryPatience)
		defer stop()
	}
	n, err := f.read(ctx, in, out)
	status := call.finish(err)
	if status == fuse.EIO && !retry {
		f.failures.add(in)
	}
	return fuse.ReadResultData(out[:n]), status
}

func (f *FS) read(ctx context.Context, in *fuse.ReadIn, out []byte) (int, error) {
	file, err := f.entry(ctx, in.NodeId)
	if err != nil {
		return 0, err
	}
	want := int(min(int64(len(out)), file.Size-int64(in.Offset)))
	if want <= 0 {
		return 0, nil
	}
	n, err := f.view.ReadAt(ctx, &file, out[:want], int64(in.Offset))
	if err == nil && n != want {
		// The kernel would take a short reply for the end of the file.
		err = fmt.Errorf("got %d of %d bytes of inode %d", n, want, file.Ino)
	}
	return n, err
}

// failures lists the reads that failed within retryWindow.
type failures struct {
	mu     sync.Mutex
	recent []failure
}

type failure struct {
	node, start, end uint64
	at               time.Time
}

func (f *failures) add(in *fuse.ReadIn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.recent = append(f.recent, failure{node: in.NodeId, start: in.Offset, end: in.Offset + uint64(in.Size), at: time.Now()})
}

// covers reports whether in is the kernel's retry of a read that has just failed.
func (f *failures) covers(in *fuse.ReadIn) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.recent = slices.DeleteFunc(f.recent, func(r failure) bool { return time.Since(r.at) > retryWindow })
	return int(in.Size) <= os.Getpagesize() && slices.ContainsFunc(f.recent, func(r failure) bool {
		return r.node == in.NodeId && r.start <= in.Offset && in.Offset < r.end
	})
}
