// Package node assembles the daemon of a destination's node: the catalog role,
// the store role, or both, on one port.
package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/config"
	"farsnap/internal/base/dirlock"
	"farsnap/internal/base/timedfs"
	"farsnap/internal/catalog"
	"farsnap/internal/catalog/audit"
	"farsnap/internal/meta/control"
	"farsnap/internal/meta/keep"
	"farsnap/internal/meta/listing"
	"farsnap/internal/meta/lists"
	"farsnap/internal/meta/plans"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/meta/replica"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/store"
	"farsnap/internal/store/disk"
	"farsnap/internal/store/witness"
)

// storeMemory covers all that a store can hold beside its cache: six full windows
// of frames for a stalled disk, the frames held for readers, and the index.
const storeMemory = 2560 << 20

// A store's pages in passing take up to one part in relayShare of its cache_size, on top of that.
const relayShare = 8

// catalogMemory covers what a catalog node holds beside its cache: the segments and
// tables of a transfer, the changes being reclaimed, its plans, and the answers under way.
const catalogMemory = 1536 << 20

// LimitMemory has the garbage collector work harder, rather than double the heap,
// when a node holds all that it can. GOMEMLIMIT overrides it.
func LimitMemory(cfg *config.Config) {
	if cfg.Node == nil || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	var limit int64
	if c := cfg.Node.Catalog; c != nil {
		limit += int64(c.CacheSize) + catalogMemory
	}
	if s := cfg.Node.Store; s != nil {
		limit += int64(s.CacheSize+s.CacheSize/relayShare) + storeMemory
	}
	debug.SetMemoryLimit(limit)
}

// Run serves until ctx ends. It touches nothing on disk before it has its port.
func Run(ctx context.Context, cfg *config.Config) error {
	if cfg.Node == nil || cfg.Destination == nil {
		return fmt.Errorf("%s needs a [node] and a [destination] section; run this on a node, with its config", cfg.Path)
	}
	id, err := wire.LoadIdentity(cfg.TLS)
	if err != nil {
		return err
	}
	go id.Follow(ctx)
	twin := findTwin(ctx, cfg.Node, id, false) != nil // Once it has its port, a call to itself would wait.
	listener, err := wire.Listen("node.listen", cfg.Node.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	if s := cfg.Node.Store; s != nil && len(s.Dirs) > 0 { // Those may show that node.dir isn't mounted.
		if err := disk.CheckNoneLeftOut(cfg.Node.Dir, s.Dirs); err != nil {
			return err
		}
	}
	lock, err := dirlock.Take("node.dir", cfg.Node.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := checkNoTwin(ctx, cfg.Node, id, twin); err != nil {
		return err
	}
	// Control is opened first, and refuses an unknown format of its own.
	catalogDir := filepath.Join(cfg.Node.Dir, "catalog")
	if err := cmp.Or(catalog.CheckFormat(vfs.Default, catalogDir), store.CheckFormat(cfg.Node)); err != nil {
		return err
	}

	server := id.NewServer()
	var w *witness.Service
	if cfg.Node.Store != nil {
		if w, err = witness.Open(cfg.Node.Dir, cfg.Node.Name); err != nil {
			return err
		}
		w.Register(server)
	}
	run := []func(context.Context) error{lock.Watch, func(ctx context.Context) error { return server.Serve(ctx, listener) }}
	votes := cfg.Node.Catalog != nil && !cfg.Node.Catalog.Mirror
	if !votes {
		run = append(run, quorum.Resign(filepath.Join(cfg.Node.Dir, "control"), cfg.Node, server))
	}
	if cfg.Node.Catalog != nil {
		var agreed *control.Node
		if votes {
			// Control has the node's other port, and so comes first.
			if agreed, err = control.Start(ctx, cfg, id); err != nil {
				return err
			}
			defer agreed.Close()
			agreed.Register(server)
		}

		// Half of the cache holds encoded pages, and the rest Pebble's blocks.
		cache, files := int64(cfg.Node.Catalog.CacheSize), timedfs.New(vfs.Default)
		c, err := catalog.OpenOrEmpty(catalogDir, catalog.Options{CacheSize: cache / 2, FS: files})
		if err != nil {
			return err
		}
		defer c.Close()
		audit.Register(server, c, nil, pki.Catalog, pki.Store, pki.Worker)

		stores, err := site.Connect(id, cfg.Destination.Catalogs)
		if err != nil {
			return err
		}
		defer stores.Close()
		readingLists := lists.New(stores.HomeLists())
		readingLists.RenewFrom(func(v tree.Version) (lists.Tree, error) { return c.At(v) })
		readingLists.Register(server)
		run = append(run, func(ctx context.Context) error {
			readingLists.Run(ctx, filepath.Join(cfg.Node.Dir, "lists"))
			return nil
		})
		var r *replica.Replica
		if agreed == nil {
			r = replica.NewMirror(cfg, id, server, c, files, stores)
		} else if r, err = replica.New(cfg, id, server, c, files, agreed, stores); err != nil {
			return err
		}
		if agreed != nil {
			rules := &keep.Node{Catalog: c, Control: agreed, Stores: store.Remote{Site: stores}, NextHead: r.NextHead}
			rules.Register(server)
			fetching := plans.New(ctx, func(v tree.Version) (plans.Tree, error) { return c.At(v) }, stores)
			defer fetching.Close()
			fetching.Register(server)
			r.ReportWork(fetching.Report, rules.Inputs)
			r.AlsoReport(rules.Problems)
			run = append(run, func(ctx context.Context) error { agreed.Lead(ctx, rules.Lead); return nil })
		}
		listing.New(c, cache/2, r.Settled).Register(server)
		run = append(run, func(ctx context.Context) error { r.Run(ctx); return nil })
	}
	if cfg.Node.Store != nil {
		s, err := store.Open(cfg, id)
		if err != nil {
			return err
		}
		defer s.Close()
		s.Register(server)
		listing.NewRelay(s.Site().Catalog(), int64(cfg.Node.Store.CacheSize)/relayShare).Register(server)
		w.Catalogs, w.Changed = s.Catalogs, s.StateChanged
		run = append(run, s.Run)
	}
	run = append(run, func(ctx context.Context) error { return dropOldTrees(ctx, cfg, id) })
	run = append(run, func(ctx context.Context) error { return refuseTwin(cfg.Node, findTwin(ctx, cfg.Node, id, true)) })
	slog.Info("the node is serving", "name", cfg.Node.Name, "listen", cfg.Node.Listen)
	tasks, ctx := errgroup.WithContext(ctx)
	for _, task := range run {
		tasks.Go(func() error { return task(ctx) })
	}
	return tasks.Wait()
}
