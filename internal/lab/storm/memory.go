package storm

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// maxFilled is more than any role uses in a burst.
	maxFilled = 16 << 30
	fillStep  = 64 << 20
)

// fillPageCache reads a new part of an empty sparse file into nearly all of the free memory,
// for at most limit, so that the machine is like one that has run for a day. A virtual
// machine's host takes free pages back, and supplying one again is slow enough to rule a
// burst. It returns the share of the pages that it reached.
func fillPageCache(ctx context.Context, dir string, limit time.Duration) (float64, error) {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil || limit <= 0 {
		return 0, err
	}
	size := min(int64(info.Freeram)*int64(info.Unit), maxFilled)
	// The file stays, since deleting it would free what earlier runs have filled.
	f, err := os.OpenFile(filepath.Join(dir, "filler"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	start, err := f.Seek(0, io.SeekEnd)
	if err = errors.Join(err, f.Truncate(start+size)); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var filled atomic.Int64
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for at := int64(0); at < size && ctx.Err() == nil; at += fillStep {
		readers.Go(func() error {
			n, err := io.Copy(io.Discard, io.NewSectionReader(f, start+at, fillStep))
			filled.Add(n)
			return err
		})
	}
	err = readers.Wait()
	return float64(filled.Load()) / float64(size), err
}
