// Package forecast says when a catalog will fill its disk. A catalog keeps every change since its oldest
// pinned snapshot, and evacuation frees none of that.
package forecast

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/base/trend"
	"farsnap/internal/catalog"
	"farsnap/internal/rpc/pb"
)

const (
	interval  = 5 * time.Second
	warnAhead = 24 * time.Hour
)

// Watch follows one catalog's growth. It leaves out that of a store on the same disk, which evicts to make room.
type Watch struct {
	sizes  []size
	latest atomic.Pointer[pb.CatalogDisk]
}

type size struct {
	at    time.Time
	bytes int64
}

// Run measures the catalog, which is under dir, until ctx ends. It doesn't use the database, so
// nobody need wait for it, which on a disk that hangs would be for ever.
func (w *Watch) Run(ctx context.Context, c *catalog.Catalog, dir string) {
	for ok := true; ok; ok = monitor.Sleep(ctx, interval) {
		if usage, err := c.FS().GetDiskUsage(dir); err == nil {
			w.note(time.Now(), c.Size(), int64(usage.AvailBytes))
		}
	}
}

func (w *Watch) note(now time.Time, bytes, free int64) {
	w.sizes = slices.DeleteFunc(w.sizes, func(old size) bool { return now.Sub(old.at) > trend.Window })
	w.sizes = append(w.sizes, size{now, bytes})
	room := make([]trend.Sample, len(w.sizes))
	for i, then := range w.sizes {
		room[i] = trend.Sample{At: then.at, Free: free + bytes - then.bytes}
	}
	w.latest.Store(&pb.CatalogDisk{Bytes: bytes, FreeBytes: free, SecondsUntilFull: trend.SecondsUntilFull(room)})
}

// Latest returns the last figures, or nil.
func (w *Watch) Latest() *pb.CatalogDisk { return w.latest.Load() }

// Problems warns of a disk that will soon be full. Whose names the daemon, and key the setting that has its directory.
func (w *Watch) Problems(whose, key string) []*pb.Problem {
	disk := w.Latest()
	if disk == nil || disk.SecondsUntilFull < 0 || disk.SecondsUntilFull >= int64(warnAhead.Seconds()) {
		return nil
	}
	left := max(time.Duration(disk.SecondsUntilFull)*time.Second, time.Minute).Round(time.Minute)
	return []*pb.Problem{{
		What: fmt.Sprintf("the catalog of %s will fill its disk in about %s, and snapshots then stop: it takes %s, and %s is free",
			whose, left, config.Size(disk.Bytes), config.Size(disk.FreeBytes)),
		Remedy: "end the oldest of `farsnap pins`, since each pinned snapshot keeps its tree even once evacuated; or add space under " + key,
	}}
}
