package check

// These faults are in the disk on which a worker caches contents, and so must cost nothing but time.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/loopdisk"
	"farsnap/internal/reader/disk"
	"farsnap/internal/worker/local"
)

const (
	// A cache of cacheCapacity evicts all the time.
	cacheCapacity, cacheDiskSize = 96 << 20, 160 << 20
	// hangTime outlasts an agent's patience with its disk.
	hangTime = 3 * time.Second
)

func (r *rig) cacheDir(who string) string { return r.lab.Data(who) + ".cache" }

func (r *rig) cacheFiles(who string) []string {
	files, _ := filepath.Glob(filepath.Join(r.cacheDir(who), disk.Folder, "*"))
	return files
}

// giveCaches leaves the agents that serve only crowds without one, as the default is.
func (r *rig) giveCaches() error {
	r.caches = map[string]*loopdisk.Disk{}
	for _, who := range r.named("worker")[:min(r.workers(), r.lab.Options.Workers)] {
		if r.leftOut[loopDisks] == "" {
			d, err := loopdisk.New(loopdisk.Ext4, r.cacheDir(who)+".img", r.cacheDir(who), cacheDiskSize)
			if err != nil {
				return err
			}
			r.caches[who] = d
			r.undo(d.Unmount)
		}
		if err := r.configure(who, func(cfg *config.Config) {
			cfg.Agent.Disk = config.DiskCache{Dirs: []string{r.cacheDir(who)}, Capacity: cacheCapacity, PoolAfter: config.Duration(roundTrip)}
		}); err != nil {
			return err
		}
	}
	return nil
}

// damageCache spoils a cache under its running agent, until that has met the damage. Healing erases it, or restarts the agent.
func (r *rig) damageCache(ctx context.Context, who string) (func() error, error) {
	failed := func() int64 { return r.counters("farsnap_disk_cache_failed_reads_total", []string{who})[who] }
	before, heal := failed(), func() error {
		r.underWay = append(r.underWay, event{Kind: faultDone, At: time.Now(), What: restartAgent, Who: who})
		return r.kill(who)
	}
	if r.rand.IntN(2) == 0 {
		heal = func() error { return r.eraseCache(who) }
	}
	random := rand.New(rand.NewPCG(r.rand.Uint64(), 0))
	return heal, void(r.await(ctx, healTimeout/8, func(context.Context) error {
		if failed() > before {
			return nil
		}
		for _, path := range r.cacheFiles(who) {
			spoil(path, random)
		}
		return errors.New("no read met the damage")
	}))
}

func (r *rig) eraseCache(who string) error {
	_, err := disk.Erase(r.cacheDir(who))
	return err
}

func (r *rig) fillCache(_ context.Context, who string) (func() error, error) {
	return r.caches[who].Fill()
}

// hangCache holds up every call by which an agent's porter reads or writes its cache.
func (r *rig) hangCache(ctx context.Context, who string) (func() error, error) {
	const calls = "pread64,pwrite64"
	var porter int
	if err := r.await(ctx, healTimeout, func(context.Context) error {
		agent := r.lab.PID(who)
		if agent == 0 {
			return errors.New("the agent isn't running")
		}
		for _, porter = range local.Descendants(agent) {
			if name, _ := os.ReadFile(fmt.Sprint("/proc/", porter, "/comm")); string(name) == "farsnap-porter\n" {
				return nil
			}
		}
		return errors.New("the agent has no porter")
	}); err != nil {
		return nil, err
	}
	hanging, mend := context.WithCancel(ctx)
	wait, err := r.trace(hanging, porter, "-e", "trace="+calls, "-e", fmt.Sprintf("inject=%s:delay_enter=%d", calls, healTimeout.Microseconds()))
	monitor.Sleep(ctx, hangTime)
	return func() error { mend(); return wait() }, err
}

// spoil cuts a file short, or has some of its pages lose a bit, turn to zeros or take another's place. The file may have gone.
func spoil(path string, random *rand.Rand) {
	const pageSize = 4096
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer f.Close()
	size, _ := f.Seek(0, io.SeekEnd)
	pages := size/pageSize + 1
	if random.IntN(16) == 0 {
		_ = f.Truncate(random.Int64N(size + 1))
		return
	}
	for range pages/8 + 1 {
		page, at := make([]byte, pageSize), random.Int64N(pages)*pageSize
		n, _ := f.ReadAt(page, at)
		switch random.IntN(3) {
		case 0:
			page[random.IntN(max(n, 1))] ^= 1 << random.IntN(8)
		case 1:
			clear(page)
		default:
			_, _ = f.ReadAt(page, random.Int64N(pages)*pageSize)
		}
		_, _ = f.WriteAt(page[:n], at)
	}
}
