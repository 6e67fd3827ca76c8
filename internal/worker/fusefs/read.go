package fusefs

import (
	"context"
	"fmt"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// Read implements fuse.RawFileSystem.
func (f *FS) Read(cancel <-chan struct{}, in *fuse.ReadIn, out []byte) (fuse.ReadResult, fuse.Status) {
	reads.Inc()
	call := f.begin(cancel, &in.InHeader)
	var ctx context.Context = call
	waited := f.failures.waited(in)
	var who reader
	if len(waited) > 0 {
		who = readerOn(in.Pid)
	}
	retry := slices.Contains(waited, who)
	if retry {
		defer f.failures.back(in, who, cancel)
		var stop context.CancelFunc
		ctx, stop = context.WithTimeout(call, retryPatience)
		defer stop()
	}
	n, err := f.read(ctx, in, out)
	status := call.finish(err)
	if status == fuse.EIO && !retry {
		f.failures.add(in, waited, cancel)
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
