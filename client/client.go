// Package client reads a snapshot of the source's tree from a Go program, without
// a mount or an agent. An FS has its own connections and its own cache.
//
//	fsys, err := client.Open(ctx, "/etc/farsnap/farsnap.toml", client.Options{Pin: "job-17"})
//	if err != nil { ... }
//	defer fsys.Close()
//	data, err := fs.ReadFile(fsys, "projects/atlas/index.json")
//
// The program needs a worker's key, and so can read every file: owners and modes
// are reported but not enforced. A snapshot that is far behind, and reads that wait
// for a failed node, are logged through log/slog.
package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	lru "github.com/hashicorp/golang-lru/v2"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/pulse"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/site"
)

// Errors that a call can wrap, besides those of io/fs.
var (
	// ErrStale means that the pin has ended, and the call can't be answered.
	ErrStale = view.ErrStale
	// ErrTimeout means that a wait passed Options.ReadTimeout.
	ErrTimeout = view.ErrTimeout
	// ErrGone means that the operator has given up the contents at the source.
	ErrGone = view.ErrGone
	// ErrWrong means that an audit has found the snapshot to lack a change. Only a source with the command driver can cause it.
	ErrWrong = lease.ErrWrong
	// ErrTooOld means that Open could give only a snapshot older than Options.MaxAge.
	ErrTooOld = lease.ErrTooOld
)

const (
	defaultCacheSize = 256 << 20
	maxKnownDirs     = 8192
)

// Options are the settings of an FS. The zero value shows the newest snapshot.
type Options struct {
	// Pin names a pin to make or join, so that several programs see one snapshot. A
	// named pin outlives the FS, until `farsnap unpin`. The name is the calling user's
	// own, and @USER/NAME joins a pin that another has shared.
	Pin string
	// Subtree shows only that directory.
	Subtree string
	// Subtrees are more such directories. If there are several in all, each keeps its path from the top of the tree.
	Subtrees []string
	// LookAhead also fetches the neighbours of files that the program waits for.
	LookAhead bool
	// ReadTimeout, unless zero, bounds each wait for a listing or for contents.
	ReadTimeout time.Duration
	// MaxAge, unless zero, refuses a snapshot that was taken longer ago.
	MaxAge time.Duration
	// CacheSize is in bytes of memory. The default is 256 MiB.
	CacheSize int64
}

// Snapshot identifies the tree that an FS shows.
type Snapshot struct {
	Number uint64
	UUID   uuid.UUID
	Taken  time.Time
}

// Stats is what an FS has read, waited for and prefetched.
type Stats = view.Stats

// FS shows one snapshot, which never changes. It is safe for concurrent use.
type FS struct {
	site   *site.Site
	leases *lease.Manager
	lease  *lease.Lease
	view   *view.View
	dirs   *lru.Cache[string, tree.Ino] // by path
	ctx    context.Context
	cancel context.CancelCauseFunc
	closed sync.Once
}

// Open pins a snapshot at the site that a worker's config file names. It waits,
// for as long as ctx lasts, while the site can't grant a pin.
func Open(ctx context.Context, configPath string, options Options) (*FS, error) {
	if options.CacheSize < 0 || options.ReadTimeout < 0 || options.MaxAge < 0 {
		return nil, errors.New("client.Options has a negative CacheSize, ReadTimeout or MaxAge; leave it zero for the default")
	}
	subtrees := options.Subtrees
	if options.Subtree != "" {
		subtrees = append([]string{options.Subtree}, subtrees...)
	}
	if strings.Contains(strings.Join(subtrees, ""), "\x00") {
		return nil, errors.New("client.Options has a subtree with a NUL, which no path has")
	}
	cfg, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	f := &FS{}
	if f.dirs, err = lru.New[string, tree.Ino](maxKnownDirs); err != nil {
		return nil, err
	}
	if f.site, err = site.FromConfig(cfg); err != nil {
		return nil, err
	}
	if f.leases, err = lease.NewManager(f.site, ""); err != nil {
		f.site.Close()
		return nil, err
	}
	owner := lease.OwnerOf(uint32(os.Getuid()))
	var task atomic.Pointer[pulse.Task]
	task.Store(&pulse.Task{User: owner, Pin: options.Pin})
	pulse.Start(f.site, func() []pulse.Task { return []pulse.Task{*task.Load()} })
	f.lease, err = f.leases.Acquire(ctx, lease.Request{
		Name: options.Pin, Subtree: string(tree.JoinSubtrees(subtrees...)), Owner: owner, MaxAge: options.MaxAge,
	})
	if err == nil {
		host := view.NewHost(f.site, cmp.Or(options.CacheSize, defaultCacheSize))
		if f.view, err = host.Open(ctx, f.lease, view.Options{LookAhead: options.LookAhead, ReadTimeout: options.ReadTimeout, User: uint32(os.Getuid())}); err != nil {
			err = f.lease.Abandon(ctx, err)
		}
	}
	if err != nil {
		f.leases.Finish(f.site.Close)
		return nil, err
	}
	task.Store(&pulse.Task{User: owner, View: f.view, Lease: f.lease})
	if behind := f.lease.Behind(); behind != "" {
		slog.Warn("the snapshot is far behind", "how", behind)
	}
	f.ctx, f.cancel = context.WithCancelCause(context.Background())
	return f, nil
}

// Close ends every waiting call, and ends the pin unless it has a name. If the destination
// doesn't answer within seconds, that goes on in the background. It returns ErrWrong if f may have shown wrong files.
func (f *FS) Close() (err error) {
	f.closed.Do(func() {
		f.cancel(fs.ErrClosed)
		f.view.Close()
		err = errors.Join(f.lease.Release(context.Background()), f.lease.Misled())
		f.leases.Finish(f.site.Close)
	})
	return err
}

// Snapshot returns which tree f shows.
func (f *FS) Snapshot() Snapshot {
	s := f.lease.Pin().Snapshot.Tree()
	return Snapshot{Number: s.Number, UUID: s.UUID, Taken: s.Taken}
}

// Stats returns f's counters.
func (f *FS) Stats() Stats { return f.view.Stats() }
