package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/reader/disk"
	"farsnap/internal/reader/pool"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/helper"
)

var porter = helper.Define("farsnap-porter", func([]string) error { return disk.Porter() })

// poolAfter is longer than a job takes to start, in a burst. One that reads much data begins sooner, unless the config names a time.
const poolAfter = 30 * time.Second

// openCache gives the views their cache on disk, if the config has one.
func (a *agent) openCache(cfg *config.Agent) {
	id := a.site.Identity()
	mended := func() uint64 { return a.site.Latest().GetMended() }
	a.cache = disk.Open(disk.Options{Dirs: cfg.Disk.Dirs, Capacity: int64(cfg.Disk.Capacity), Deployment: id.Deployment(), Mended: mended, Porter: porter.Command})
	if a.cache != nil && cfg.PeerListen != "" {
		a.pool = pool.New(a.cache, a.site.HomeLists(), id)
		a.pool.Early = cfg.Disk.PoolAfter == 0
	}
	a.host.UseDisk(a.cache, a.pool, cmp.Or(time.Duration(cfg.Disk.PoolAfter), poolAfter))
}

// allowForCache raises the collector's limit by what that cache takes, which grows with its blocks.
func (a *agent) allowForCache(ctx context.Context, limit int64) {
	for more := a.cache != nil; more; more = monitor.Sleep(ctx, time.Second) {
		debug.SetMemoryLimit(limit + a.cache.Memory() + pool.Memory)
	}
}

func (a *agent) cacheReport() *pb.DiskCache {
	if a.cache == nil {
		return nil
	}
	usage := a.cache.Usage()
	return &pb.DiskCache{UsedBytes: usage.Bytes, CapacityBytes: usage.Room, Blocks: usage.Blocks, Problems: a.cache.Problems()}
}

// EraseCache deletes all that a worker has cached on its disks, whether or not its agent runs, and returns the size of that.
func EraseCache(cfg *config.Config) (bytes int64, err error) {
	switch {
	case cfg.Agent == nil:
		return 0, errNoSection
	case len(cfg.Agent.Disk.Dirs) == 0:
		return 0, fmt.Errorf("the config has no agent.disk.dirs; if it had some before, delete the folder %s in each", disk.Folder)
	case os.Geteuid() != 0:
		return 0, errors.New("permission denied: only root may erase the cache")
	}
	for _, dir := range cfg.Agent.Disk.Dirs {
		erased, failure := disk.Erase(dir)
		if bytes += erased; failure != nil {
			err = errors.Join(err, fmt.Errorf("the cache in %s isn't erased: %w", dir, failure))
		}
	}
	return bytes, err
}
