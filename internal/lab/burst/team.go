package burst

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/google/uuid"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/workload"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

// Team is a range of workers that one process runs, and their way to the tree.
type Team struct {
	Plan         workload.Plan
	First, Count int

	// Configs has one file for each worker, or one for all. With MountDir the workers
	// mount below it through those agents, and without they are library clients.
	Configs  []string
	Program  lab.Program // for commands
	MountDir string
	Jobs
	// SiteConfig reaches the site without an agent, which a fault may hit. Without
	// it, this process calls the site itself, so Program must be of the same release.
	SiteConfig string
	// KeepMounts is for agents that will be stopped anyway.
	KeepMounts bool
	LookAhead  bool
	CacheSize  config.Size // of each library client

	// Paths stands in for Configs: the trees are already there, and show Snapshot.
	Paths    []string
	Snapshot uuid.UUID
}

// Group checks the team, and prepares its workers.
func (t *Team) Group() (*workload.Group, error) {
	places := len(t.Configs) + len(t.Paths)
	switch {
	case (len(t.Configs) == 0) == (len(t.Paths) == 0):
		return nil, errors.New("the workers need one way to the tree; give either --configs or --paths")
	case places != 1 && places != t.Count:
		return nil, fmt.Errorf("%d workers can't share %d configs or paths; give one for each, or one for all", t.Count, places)
	case len(t.Paths) > 0 && t.Plan.DiffSnapshot != 0:
		return nil, errors.New("a tree that is already mounted can't follow a diff; leave out --diff-snapshot")
	}
	if t.Kind() == workload.Library {
		for _, path := range t.Configs {
			if _, err := config.Load(path); err != nil {
				return nil, err
			}
		}
	}
	for _, path := range slices.Concat(t.Configs, t.Paths) {
		if _, err := os.Stat(path); err != nil {
			return nil, err
		}
	}
	return workload.NewGroup(t.Plan, t, t.First, t.Count)
}

// Kind implements workload.Site.
func (t *Team) Kind() string {
	switch {
	case len(t.Paths) > 0:
		return workload.Paths
	case t.MountDir != "":
		return workload.Mounts
	}
	return workload.Library
}

// Join implements workload.Site.
func (t *Team) Join(ctx context.Context, worker int, pin string) (*workload.View, error) {
	own := func(places []string) string { return places[(worker-t.First)%len(places)] }
	switch t.Kind() {
	case workload.Paths:
		return &workload.View{FS: workload.Dir(own(t.Paths)), UUID: t.Snapshot}, nil
	case workload.Mounts:
		return t.attach(ctx, own(t.Configs), worker, pin)
	}
	fsys, err := client.Open(ctx, own(t.Configs), client.Options{Pin: pin, LookAhead: t.lookAhead(), CacheSize: int64(t.CacheSize)})
	if err != nil {
		return nil, err
	}
	return &workload.View{
		FS: fsys, Number: fsys.Snapshot().Number, UUID: fsys.Snapshot().UUID, ListsAttributes: true,
		Stats: func(context.Context) (view.Stats, error) { return fsys.Stats(), nil },
		Close: func(context.Context) (view.Stats, error) { return fsys.Stats(), fsys.Close() },
	}, nil
}

// attach gets a view from an agent, as a job's script would.
func (t *Team) attach(ctx context.Context, configPath string, worker int, pin string) (*workload.View, error) {
	at, user := filepath.Join(t.MountDir, strconv.Itoa(worker)), t.userOf(worker)
	err := os.MkdirAll(at, 0o755)
	if err == nil && user != nil {
		err = os.Chown(at, int(user.Uid), int(user.Gid))
	}
	if err != nil {
		return nil, err
	}
	flags := []string{"--look-ahead=" + strconv.FormatBool(t.lookAhead())}
	if pin != "" {
		flags = append(flags, "--pin", pin)
	}
	if t.Run {
		return t.run(ctx, configPath, at, user, flags)
	}
	return t.mount(ctx, configPath, at, user, flags)
}

func (t *Team) mount(ctx context.Context, configPath, at string, user *syscall.Credential, flags []string) (*workload.View, error) {
	var pinned agent.PinReport
	if err := t.Program.RunAs(ctx, user, configPath, &pinned, append([]string{"mount", at}, flags...)...); err != nil {
		return nil, err
	}
	v := &workload.View{
		FS: workload.Dir(at), Number: pinned.Snapshot.Number, UUID: pinned.Snapshot.UUID,
		Stats: func(ctx context.Context) (view.Stats, error) { return t.stats(ctx, configPath, pinned.ID) },
		Close: func(ctx context.Context) (view.Stats, error) { return t.unmount(ctx, configPath, at, pinned.ID) },
	}
	if user != nil {
		v.Enter = func() error { return become(user) }
	}
	return v, nil
}

func (t *Team) stats(ctx context.Context, configPath, pinID string) (stats view.Stats, err error) {
	var status struct{ Views []agent.View }
	err = t.Program.Run(ctx, configPath, &status, "status")
	for _, v := range status.Views {
		if v.Pin.ID == pinID {
			stats = v.Stats
		}
	}
	return stats, err
}

func (t *Team) unmount(ctx context.Context, configPath, at, pinID string) (view.Stats, error) {
	stats, err := t.stats(ctx, configPath, pinID)
	if t.KeepMounts {
		return stats, err
	}
	return stats, errors.Join(err, t.Program.Run(ctx, configPath, nil, "unmount", at), os.Remove(at))
}

func (t *Team) lookAhead() bool { return t.LookAhead && t.Plan.MayLookAhead() }

// Await implements workload.Site.
func (t *Team) Await(ctx context.Context, snapshot uint64) error {
	if t.SiteConfig != "" {
		return t.Program.Wait(ctx, t.SiteConfig, snapshot)
	}
	s, err := lab.Connect(t.Configs[0])
	if err != nil {
		return err
	}
	defer s.Close()
	_, err = s.Control().Head(ctx, &pb.HeadRequest{AtLeast: snapshot})
	return err
}
