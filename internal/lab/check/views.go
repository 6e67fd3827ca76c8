package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

const (
	libraryCache = 16 << 20
	retryPause   = 200 * time.Millisecond
)

// openView makes the attempt that v describes, and records it. The subject is nil
// if it failed.
func openView(ctx context.Context, cfg *config.Config, record *recorder, v *viewEntry) (s subject, closeView func()) {
	open := openLibrary
	if v.Mount {
		open = openMount
	}
	v.ID, v.Began = uuid.New(), time.Now()
	s, closeView, err := open(ctx, cfg, v)
	v.Opened = time.Now()
	if err != nil {
		s, v.Number, v.Err = nil, 0, err.Error()
	}
	record.add(entry{View: v})
	return s, closeView
}

func openLibrary(ctx context.Context, cfg *config.Config, v *viewEntry) (subject, func(), error) {
	fsys, err := client.Open(ctx, cfg.Path, client.Options{
		Pin: v.Pin, Subtree: v.Subtree, LookAhead: v.LookAhead, ReadTimeout: v.Timeout, CacheSize: libraryCache,
	})
	if err != nil {
		return nil, func() {}, err
	}
	v.Number, v.Snapshot = fsys.Snapshot().Number, fsys.Snapshot().UUID
	return library{fsys}, func() { _ = fsys.Close() }, nil // A pin that didn't end will lapse.
}

func openMount(ctx context.Context, cfg *config.Config, v *viewEntry) (subject, func(), error) {
	private, err := os.MkdirTemp("", "farsnap-check-view-")
	at := filepath.Join(private, "view")
	if err == nil {
		err = os.Mkdir(at, 0o700)
	}
	if err != nil {
		return nil, func() {}, err
	}
	// Even a call that failed may have left a mount.
	unmount := func() {
		for errors.Is(os.Remove(at), unix.EBUSY) {
			if withAgent(cfg, func(c *agent.Client) error { return c.Unmount(ctx, at) }) != nil && !monitor.Sleep(ctx, retryPause) {
				return
			}
		}
		_ = os.Remove(private) // It costs nothing if it stays.
	}
	err = withAgent(cfg, func(c *agent.Client) error {
		pin, err := c.Mount(ctx, &pb.ViewRequest{
			Path: []byte(at), Pin: v.Pin, Subtree: []byte(v.Subtree), LookAhead: v.LookAhead, ReadTimeoutNanos: int64(v.Timeout),
		})
		v.Number, v.Snapshot = pin.GetSnapshot().GetNumber(), pin.GetSnapshot().Tree().UUID
		return err
	})
	if err != nil {
		return nil, unmount, err
	}
	// Like a job's working directory, a descriptor stays with a mount that is taken
	// away. The path would show the empty directory beneath.
	top, err := os.Open(at)
	if err != nil {
		return nil, unmount, err
	}
	var system unix.Statfs_t
	if err = unix.Fstatfs(int(top.Fd()), &system); err == nil && system.Type != unix.FUSE_SUPER_MAGIC {
		err = errors.New("the mount has gone")
	}
	return mounted{directory(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), top.Fd()))}, func() { top.Close(); unmount() }, err
}

// statsOf returns the counters of an open view. A mount must be its agent's only one.
func statsOf(ctx context.Context, cfg *config.Config, s subject) (stats client.Stats) {
	if l, ok := s.(library); ok {
		return l.fs.Stats()
	}
	_ = withAgent(cfg, func(c *agent.Client) error { // A dead agent has lost them.
		views, err := c.Views(ctx)
		if len(views) == 1 {
			stats = views[0].Stats
		}
		return err
	})
	return stats
}

func withAgent(cfg *config.Config, do func(*agent.Client) error) error {
	c, err := agent.Dial(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	return do(c)
}
