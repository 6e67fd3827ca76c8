package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

const (
	// maxUsesPerUser bounds the mounts and threads that an ordinary user can cost.
	maxUsesPerUser = 256
	// Each view takes a thread. Past half of maxViews, only users with under fewUses get more.
	maxViews, fewUses = 8192, 16
	// idleGrace is how long a shell may take to write its record, and to return its idle view itself.
	idleGrace = time.Minute
	// maxIdleCheckInterval is how soon a shell's view notices a new idle limit.
	maxIdleCheckInterval = 10 * time.Second
)

var errViewEnded = errors.New("the view was ended while it was being set up; try again")

// use is one `mount`, which ends with its Mount, or one `run` or `shell`, which
// ends with its Process.
type use struct {
	ID      string        `json:"id"`
	Owner   *pb.Owner     `json:"owner"`
	Path    []byte        `json:"path"`
	Since   time.Time     `json:"since"`
	Mount   uint64        `json:"mount,omitzero"`
	Process local.Process `json:"process,omitzero"`
	Shell   bool          `json:"shell,omitzero"`
	Groups  []uint32      `json:"groups,omitempty"`
	ForJob  bool          `json:"for_job,omitzero"`

	Copy    uint64 `json:"copy,omitzero"`    // the id of a job's copy of the mount
	Failure string `json:"failure,omitzero"` // a job's first failed read
	Gap     string `json:"gap,omitzero"`     // its first error at a gap that another user may have made
	Misled  string `json:"misled,omitzero"`  // fails the job at its end: see followWrong
	// Afterword is set in a hold that outlasts a step only for that.
	Afterword *pb.Afterword `json:"afterword,omitzero"`
	// news is closed at each of those, or at the use's end.
	news     chan struct{}
	deserted bool // its job has said that no process of it is left
	idle     bool // it is about to be ended for that, which is news too

	behind    string // as Lease.Behind
	records   bool   // it asks for a recorder
	layer     string // the id of its writable layer, for the grant
	layerTook time.Duration
	writer    writer
	lacking   []string // the scratch directories that the snapshot has no place for
	guarded   bool     // a directory above the view's top keeps some users out
	results   []*pb.ResultsPlace
	made      madeDirs // that those need
	hearing   hearing
	// unwatch is set once the use is complete, and is being watched for its end.
	unwatch context.CancelFunc
}

func (u *use) isMount() bool { return u.Process.PID == 0 }

// isHold reports whether the use keeps the view for a layer or an afterword, between a job's steps.
func (u *use) isHold() bool { return u.ForJob && u.Process.PID == 1 }

func (u *use) end() {
	u.tell()
	if u.unwatch != nil {
		u.unwatch()
	}
}

// grant gives the caller a use of a view: on dir, or with dir nil as a mount that
// the caller attaches.
func (a *agent) grant(ctx context.Context, caller *local.Caller, r *pb.ViewRequest, dir *os.File) (_ *pb.ViewGrant, err error) {
	a.disk.start() // If this call then waits for the disk, the status knows since when.
	u := &use{ID: cmp.Or(r.Use, uuid.NewString()), Owner: lease.OwnerOf(caller.UID), Path: r.Path, Since: time.Now(), Shell: r.Shell, records: r.Record && dir == nil, ForJob: caller.Job != "", Groups: caller.GIDs}
	if dir == nil {
		if u.Process, err = local.FindProcess(caller.PID); err != nil {
			return nil, fmt.Errorf("the agent can't see the calling process (%w); run the agent in the machine's own PID namespace", err)
		}
	}
	u.writer = writerOf(r.Writable, u)
	m, err := a.join(ctx, caller, r, u)
	if err != nil {
		return nil, err
	}
	if err = a.deliver(ctx, caller, r, m, u, dir); err == nil {
		err = a.holdForAfterword(m, u, r.Borrower.GetAfterword())
	}
	if err != nil {
		a.endUse(m, u)
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.views[m.id] == nil {
		go m.unmount() // The copy may have been attached after the others were removed.
		return nil, errViewEnded
	}
	a.watchLocked(m, u)
	if u.isMount() {
		go a.reapUnmounted()
	}
	grant := &pb.ViewGrant{View: m.reportLocked(caller.UID), Use: u.ID, Layer: u.layer, LayerNanos: int64(u.layerTook), Records: u.records, Results: u.results}
	if u.behind != "" {
		grant.Warnings = append(grant.Warnings, u.behind)
	}
	if wrong := m.wrongWarning(); wrong != "" {
		grant.Warnings = append(grant.Warnings, wrong)
	}
	for _, path := range u.lacking {
		grant.Warnings = append(grant.Warnings, fmt.Sprintf("the scratch directory %q is left out, since snapshot %d has no directory there; make one at the source",
			path, m.Pin.Snapshot.GetNumber()))
	}
	return grant, nil
}

// join adds u to the view that r asks for, which it mounts if need be.
func (a *agent) join(ctx context.Context, caller *local.Caller, r *pb.ViewRequest, u *use) (*mounted, error) {
	defer a.noteStart(u, r.Pin)()
	options := optionsOf(r)
	options.User = caller.UID
	o, err := a.open(ctx, caller, leaseFor(caller, r), options)
	if err != nil {
		return nil, err
	}
	l, v := o.lease, o.view
	var m *mounted
	var ways, waysToResults []tree.Entry
	u.behind, u.guarded = l.Behind(), len(o.above) > 0
	subtrees := l.Pin().Subtrees()
	if err = checkOutsideScratch(a.scratch, subtrees); err == nil {
		ways, u.lacking, err = waysTo(ctx, v, scratchWithin(a.scratch, subtrees))
	}
	if err == nil {
		waysToResults, err = u.planResults(ctx, caller, r, o)
	}
	if err == nil {
		m, err = a.addUse(u, o, options, append(ways, waysToResults...))
	}
	switch {
	case err != nil:
		v.Close()
		return nil, giveUp(ctx, l, err)
	case m.lease != l:
		v.Close()
		_ = l.Release(ctx) // A shared pin has a name, so this only stops renewing.
	}
	return m, nil
}

// admitLocked leaves out the uses that root takes for Slurm, which has limits of its own.
func (a *agent) admitLocked(added *use) error {
	if a.stopping {
		return errors.New("the agent is stopping")
	}
	uid, count := added.Owner.Uid, 0
	for _, m := range a.views {
		for _, u := range m.Uses {
			if u.Owner.Uid == uid && !u.ForJob {
				count++
			}
		}
	}
	if len(a.views) >= maxViews {
		return fmt.Errorf("this machine already has %d views; unmount some", len(a.views))
	}
	if uid != 0 && !added.ForJob && (count >= maxUsesPerUser || count >= fewUses && len(a.views) >= maxViews/2) {
		return fmt.Errorf("you already have %d views on this machine; unmount some", count)
	}
	return nil
}

// deliver copies the master mount for u. The record comes first, so that no agent
// ever finds a mount that it doesn't know.
func (a *agent) deliver(ctx context.Context, caller *local.Caller, r *pb.ViewRequest, m *mounted, u *use, dir *os.File) error {
	top, err := a.topFor(ctx, caller, r, m, u)
	if err != nil {
		return err
	}
	if dir != nil {
		return a.attach(ctx, caller, top, m, u, dir)
	}
	tree, err := mounts.Copy(ctx, top, a.scratchOf(m, u), caller.UID != 0)
	if err != nil {
		return err
	}
	if err := a.noteCopy(m, tree, &u.Copy); err != nil {
		tree.Close()
		return err
	}
	caller.Conn.Give(tree)
	return nil
}

// attach is deliver for a `mount`.
func (a *agent) attach(ctx context.Context, caller *local.Caller, top string, m *mounted, u *use, dir *os.File) error {
	tree, anchor, err := mounts.LastCopy(ctx, top, filepath.Join(m.master, fusefs.Anchor), a.scratchOf(m, u))
	if err != nil {
		return err
	}
	defer tree.Close()
	defer anchor.Close()
	if err := a.noteCopy(m, tree, &u.Mount); err != nil {
		return err
	}
	if err := a.attachIfAllowed(caller, u, tree, dir); err != nil {
		return err
	}
	if err := mounts.MakeWay(m.master, anchor); err != nil {
		slog.Warn("df may leave a mount out", "view", m.id, "error", err)
	}
	return nil
}

// noteCopy puts a copy's id in a field of its use, and saves that.
func (a *agent) noteCopy(m *mounted, tree *os.File, id *uint64) error {
	spot, err := mounts.Inspect(tree)
	if err != nil {
		return err
	}
	a.mu.Lock()
	*id = spot.Mount
	a.mu.Unlock()
	return a.save(m)
}

func (a *agent) attachIfAllowed(caller *local.Caller, u *use, tree, dir *os.File) error {
	a.attaching.Lock()
	defer a.attaching.Unlock()
	if err := mayMountOn(dir, caller); err != nil { // The wait for a pin can be long.
		return fmt.Errorf("mount on %q: %w", u.Path, err)
	}
	return mounts.Attach(tree, dir)
}

// endUse ends a use, and the view with the last one. It does nothing a second time.
func (a *agent) endUse(m *mounted, u *use) {
	a.mu.Lock()
	at := slices.Index(m.Uses, u)
	if at >= 0 && !u.deserted && !u.isHold() {
		m.accounted = false
	}
	deserted := m.accounted
	last := at >= 0 && len(m.Uses) == 1 && a.dropLocked(m)
	if last {
		a.ending.Add(1)
		defer a.ending.Done()
	} else if at >= 0 {
		u.end()
		m.Uses = slices.Delete(m.Uses, at, at+1)
	}
	a.mu.Unlock()
	if last {
		if layered, _ := a.layers.Over(m.id); deserted && layered == "" {
			m.unmountDeserted()
		} else {
			m.unmountEnded()
		}
		m.release()
	} else if at >= 0 {
		if err := a.save(m); err != nil && !errors.Is(err, errViewEnded) {
			slog.Warn("can't record the end of a use", "error", err)
		}
	}
}

// findUse returns the first complete use that matches, or nils.
func (a *agent) findUse(match func(*mounted, *use) bool) (*mounted, *use) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, m := range a.views {
		for _, u := range m.Uses {
			if u.unwatch != nil && match(m, u) {
				return m, u
			}
		}
	}
	return nil, nil
}

// watchLocked ends u when its process exits or its shell has been idle too long.
// reapUnmounted watches the uses that are mounts.
func (a *agent) watchLocked(m *mounted, u *use) {
	var ctx context.Context
	ctx, u.unwatch = context.WithCancel(context.Background())
	if u.Process.PID != 0 {
		go func() {
			if u.Process.Wait(ctx) == nil {
				a.endUse(m, u)
			}
		}()
	}
	if u.Afterword != nil {
		go func() {
			a.followAfterword(ctx, u)
			a.endUse(m, u)
		}()
	}
	if u.Shell {
		go func() {
			if a.awaitIdle(ctx, m) == nil {
				slog.Info("ending an idle shell's view", "pin", m.Pin.Name, "user", u.Owner.User)
				a.mu.Lock()
				u.idle = true
				u.tell()
				a.mu.Unlock()
				monitor.Sleep(ctx, idleGrace)
				a.endUse(m, u)
			}
		}()
	}
}

// awaitIdle returns once nothing has used m for the site's idle limit.
func (a *agent) awaitIdle(ctx context.Context, m *mounted) error {
	activity, since := m.fs.Activity(), time.Now()
	for ctx.Err() == nil {
		site, err := a.site.Current(ctx)
		if err != nil {
			return err
		}
		limit, interval := time.Duration(site.IdleLimitMillis)*time.Millisecond, maxIdleCheckInterval
		if now := m.fs.Activity(); now != activity {
			activity, since = now, time.Now()
		}
		if limit > 0 {
			if time.Since(since) >= limit {
				return nil
			}
			interval = min(interval, limit/4)
		}
		monitor.Sleep(ctx, interval)
	}
	return ctx.Err()
}

// reapUnmounted ends the uses whose mounts have gone.
func (a *agent) reapUnmounted() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.dead) == 0 && !slices.ContainsFunc(slices.Collect(maps.Values(a.views)), func(m *mounted) bool { return m.public }) {
		return // Each job's start and end changes the table, which lists all others.
	}
	table, err := mounts.Read()
	if err != nil {
		slog.Warn("can't read the table of mounts", "error", err)
		return
	}
	a.reapDeadLocked(table)
	for _, m := range a.views {
		for _, u := range m.Uses {
			if u.unwatch != nil && u.isMount() && table.View(u.Mount) != m.id {
				go a.endUse(m, u)
			}
		}
	}
}
