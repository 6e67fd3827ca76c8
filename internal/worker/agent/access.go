package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

func userOf(caller *local.Caller) access.User { return access.User{UID: caller.UID, GIDs: caller.GIDs} }

// enter opens a view if the caller may pass the directories above its top, which the kernel never sees.
func (p *pinner) enter(ctx context.Context, caller *local.Caller, l *lease.Lease, options view.Options) (o opened, err error) {
	o.lease, options.User = l, caller.UID
	pass := func(path string, dir *tree.Entry) error {
		which := "a directory"
		switch {
		case userOf(caller).May(&dir.Attr, access.Search):
			inView := path != "" && l.Pin().Subtrees().Several() // so the kernel guards it
			if !inView && !access.OpenToAll(&dir.Attr, access.Search) {
				o.above = append(o.above, pb.FromEntry(dir))
			}
			return nil
		case path == "":
			return lease.Closed{Err: errors.New("permission denied: you may not enter a directory above the tree's top; `farsnap doctor` at the source names it")}
		case l.Pin().Owner.GetUid() == caller.UID: // Another user's path may be a secret.
			which = strconv.Quote(path)
		}
		return lease.Closed{Err: fmt.Errorf("permission denied: you may not enter %s above the subtree; ask its owner at the source", which)}
	}
	if ways := l.HeadsWays(); ways != nil { // An old pin opens no tree that is closed now.
		if err := pass("", ways.AsDirectory()); err != nil {
			return o, err
		}
	}
	o.view, err = p.host.Enter(ctx, l, options, pass)
	return o, err
}

// kernelFileSystems have directories that belong to users but that others rely on.
var kernelFileSystems = []string{"proc", "sysfs", "cgroup", "cgroup2"}

// mayMountOn judges an open directory, so no later change to its path matters.
func mayMountOn(dir *os.File, caller *local.Caller) error {
	spot, table, err := inspect(dir)
	switch {
	case err != nil:
		return err
	case table.View(spot.Mount) != "":
		return errors.New("a view is already mounted at or above it; unmount that, or choose another directory")
	case covers(dir, spot, table):
		return errors.New("a view is already mounted at, above or below it; unmount that, or choose another directory")
	case slices.Contains(kernelFileSystems, table[spot.Mount].FSType):
		return errors.New("it belongs to the kernel; choose another directory")
	case caller.UID != 0 && caller.UID != spot.Owner:
		return errors.New("permission denied: it isn't yours; choose a directory that you own, or use `farsnap run --at`")
	}
	return nil
}

// covers reports whether a mount on dir would hide a view, or be hidden by one that has come
// since dir was opened.
func covers(dir *os.File, spot mounts.Spot, table mounts.Table) bool {
	path, err := os.Readlink(local.PathOf(dir))
	return err == nil && table.HasViewNear(spot.Mount, path)
}

// inspect locates the directory that came with a call among the agent's mounts.
func inspect(dir *os.File) (mounts.Spot, mounts.Table, error) {
	if dir == nil {
		return mounts.Spot{}, nil, errors.New("no directory came with the call")
	}
	spot, err := mounts.Inspect(dir)
	if err != nil {
		return spot, nil, err
	}
	table, err := mounts.Read()
	switch {
	case err != nil:
	case !spot.IsDir:
		err = errors.New("it isn't a directory")
	case table[spot.Mount] == nil:
		err = errors.New("this process isn't in the agent's mount namespace; do this outside of the job or container, or use `farsnap run`")
	}
	return spot, table, err
}
