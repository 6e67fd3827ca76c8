package agent

import (
	"errors"
	"log/slog"
	"os"
	"slices"

	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// A deadView has lost its connection to the kernel, while a `mount` shows it. That mount stays
// until it is unmounted, and fails all calls. Without it, a job would see an empty tree.
type deadView struct {
	*mounted
	uses []*use
}

// buryLocked ends a view that can't be served, though nobody has ended it. It takes over the device, if the view still has one.
func (a *agent) buryLocked(m *mounted, device *os.File) {
	drain := func() {
		if device != nil {
			drainOrphan(fusefs.NewSurvey(), m.id, device, func() { a.keeper.Forget(m.id); device.Close() })
		}
	}
	dead := deadView{m, m.Uses}
	a.dropLocked(m)
	if table, err := mounts.Read(); err == nil && !table.ShowsDir(m.id, fusefs.Top) {
		a.ending.Go(func() { drain(); m.unmount(); m.release() })
		return
	}
	a.dead[m.id] = dead
	a.ending.Go(func() {
		slog.Warn("a mount has died, and fails all calls; unmount it, and mount it again", "view", m.id)
		drain()
		if err := mounts.Abort(m.id); err != nil {
			slog.Warn("calls on a dead mount may wait", "view", m.id, "error", err)
		}
		m.releasePin()
	})
}

func drainOrphan(survey *fusefs.Survey, id string, device *os.File, ended func()) {
	warnOfDrain(id, fusefs.DrainOrphan(survey, device, mounts.DeviceOf(id), cachedPath(id), fusefs.LedgerPath(id), ended))
}

func warnOfDrain(id string, err error) {
	if err != nil {
		slog.Warn("later reads of an ended view's open files may be cut short", "view", id, "error", err)
	}
}

func (d deadView) clear() {
	d.unmount()
	d.removeRecord()
}

// reapDeadLocked clears away the dead views whose mounts have gone.
func (a *agent) reapDeadLocked(table mounts.Table) {
	for id, dead := range a.dead {
		if !table.ShowsDir(id, fusefs.Top) {
			delete(a.dead, id)
			go dead.clear()
		}
	}
}

// unmountDead returns errNoMount unless dir is the top of a dead view's mount.
func (a *agent) unmountDead(caller *local.Caller, dir *os.File) error {
	spot, table, err := inspect(dir)
	if err != nil {
		return err
	}
	a.mu.Lock()
	dead, found := a.dead[table.View(spot.Mount)]
	a.mu.Unlock()
	switch at := slices.IndexFunc(dead.uses, func(u *use) bool { return u.Mount == spot.Mount }); {
	case !found || !spot.IsMountTop:
		return errNoMount
	case at >= 0:
		err = dead.uses[at].checkOwner(caller)
	case caller.UID != 0: // Without a record, it is the mount of whoever may mount there.
		if covered, err := mounts.Beneath(table[spot.Mount].Mountpoint); err != nil || covered.Owner != caller.UID {
			return errors.New("permission denied: only root or the directory's owner may end that view")
		}
	}
	if err != nil {
		return err
	}
	return mounts.Detach(dir)
}
