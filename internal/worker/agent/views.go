package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/uuid"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/mounts"
)

// mounted is a view with its FUSE mount.
type mounted struct {
	record
	id, master string
	lease      *lease.Lease
	view       *view.View
	recorder   *recorder // nil but for `run --record`
	fs         *fusefs.FS
	saving     sync.Mutex // orders the writes of the record, and its removal
	public     bool       // it is a `mount`
	device     uint64     // of its files
	accounted  bool       // each of its uses that has ended was deserted, and no earlier agent has had it
	writer     writer
	// blamed has the loop devices to which failed reads were traced.
	blamed map[loopDevice]blame
}

// findLocked returns the view that a new use can share, or nil. Only one user's jobs share:
// a view's reads are charged to one user, and `umount -f` of a `mount` ends all copies of it.
// A recorded view is one job's, and so is one under a layer.
func (a *agent) findLocked(pin *pb.Pin, options view.Options, added *use) *mounted {
	apart := func(u *use) bool { return u.isMount() || added.records || u.Owner.Uid != added.Owner.Uid }
	for _, m := range a.views {
		isAlike := m.Pin.Id == pin.Id && m.Made.equal(added.made) && m.writer == added.writer && m.options() == options
		if isAlike && m.recorder == nil && !added.isMount() && !slices.ContainsFunc(m.Uses, apart) && m.hasMaster() {
			return m
		}
	}
	return nil
}

// hasMaster is false once someone has unmounted the master, which then can't be copied.
func (m *mounted) hasMaster() bool {
	return m.device != 0 && mounts.DeviceAt(m.master) == m.device
}

func (r *record) options() view.Options {
	return view.Options{LookAhead: r.LookAhead, ReadTimeout: r.ReadTimeout, User: r.Uses[0].Owner.GetUid()}
}

// addUse adds u to a view that it can share, or to a new mount of o, whose lease and view are then the mount's.
func (a *agent) addUse(u *use, o opened, options view.Options, ways []tree.Entry) (*mounted, error) {
	a.creating.Lock()
	defer a.creating.Unlock()
	a.mu.Lock()
	m, err := a.findLocked(o.lease.Pin(), options, u), a.admitLocked(u)
	if m != nil && err == nil {
		m.Uses = append(m.Uses, u)
		m.keepLocked(ways)
	}
	a.mu.Unlock()
	if m != nil || err != nil {
		return m, err
	}

	root := o.view.Root()
	m = a.newMounted(uuid.NewString(), record{
		Pin: o.lease.Pin(), Root: pb.FromEntry(&root), LookAhead: options.LookAhead, ReadTimeout: options.ReadTimeout, AboveChecked: true, Uses: []*use{u}, Socket: a.socket,
		Made: u.made,
	})
	m.writer, m.accounted = u.writer, true
	if u.isMount() && len(o.above) > 0 { // Any other use is in a namespace of the caller's.
		m.Guard = &guard{Mounter: u.Owner.Uid, Above: o.above}
	}
	device, err := mounts.Create(m.master, m.id)
	m.device = mounts.DeviceAt(m.master)
	if err == nil && u.records {
		err = m.startRecorder()
	}
	if err == nil {
		err = a.keeper.Keep(m.id, device)
	}
	if err == nil {
		a.mu.Lock()
		if err = a.admitLocked(u); err == nil { // The agent may have begun to stop.
			m.lease, m.view = o.lease, o.view
			m.lease.KeepLooks(looksPath(m.id))
			a.serveLocked(m, device)
			m.keepLocked(ways)
		}
		a.mu.Unlock()
	}
	if err != nil {
		a.keeper.Forget(m.id)
		device.Close()
		m.endRecorder()
		return nil, errors.Join(err, mounts.Destroy(m.master, m.id))
	}
	return m, nil
}

func (a *agent) newMounted(id string, r record) *mounted {
	return &mounted{record: r, id: id, master: filepath.Join(a.viewsDir, id), blamed: map[loopDevice]blame{}}
}

func (a *agent) serveLocked(m *mounted, device *os.File) {
	if u := m.Uses[0]; len(u.Groups) > 0 { // An earlier release has recorded none.
		m.view.Restrict(access.User{UID: u.Owner.GetUid(), GIDs: u.Groups})
	}
	var served fusefs.View = m.view
	if m.recorder != nil {
		m.recorder.View, served = m.view, m.recorder
	}
	m.fs = fusefs.New(m.Made.addTo(served), m.Pin.Snapshot.Tree(), a.entries)
	m.fs.Share(a.load)
	if m.recorder != nil {
		m.fs.LookUpLinks()
	}
	m.fs.KeepWalks(m.master + fusefs.WalksSuffix)
	m.fs.KeepCached(cachedPath(m.id))
	if err := m.fs.KeepLedger(fusefs.LedgerPath(m.id)); err != nil {
		slog.Warn("requests that are under way when this agent ends will hang", "view", m.id, "error", err)
	}
	m.public = slices.ContainsFunc(m.Uses, (*use).isMount)
	m.fs.Watch(m.device, func(failure fusefs.Failure) { a.noteFailure(m, failure) })
	m.fs.Refuse(m.lease)
	go a.followWrong(m)
	m.fs.FindOverlays(func(thread int) []uint64 { return overlaysOf(thread, m.id) })
	m.lieUnderLayer()
	a.guardLocked(m)
	a.loaders.guide(m, device)
	for _, way := range m.Ways {
		if dir, err := way.Tree(); err == nil {
			m.fs.Know(dir)
		}
	}
	a.views[m.id] = m
	go func() {
		m.fs.Serve(device)
		a.keeper.Forget(m.id)
		device.Close()
		m.view.Close()
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.views[m.id] != nil { // The connection was aborted from outside.
			a.buryLocked(m, nil)
		}
	}()
}

// resume takes up the views of the last agent, without waiting for the destination.
// It buries those whose mounts have died, as they do in a reboot.
func (a *agent) resume(records map[string]*record, devices map[string]*os.File) {
	for id := range devices {
		if _, known := records[id]; !known {
			records[id] = nil
		}
	}
	numbers := mounts.Devices()
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, r := range records {
		m, device := a.newMounted(id, record{}), devices[id]
		m.recorder, m.writer = m.openRecorder(), a.writerOver(id)
		if r != nil {
			m.record, m.lease = *r, a.leases.Resume(r.Pin)
			m.lease.ResumeLooks(looksPath(id))
			m.lease.RecallWrong(r.Wrong)
			if root, err := r.Root.Tree(); err == nil && device != nil && len(r.Uses) > 0 {
				m.device = numbers[id]
				m.view = a.host.Reopen(m.lease, m.options(), root)
				a.serveLocked(m, device)
				for _, u := range m.Uses {
					a.watchLocked(m, u)
				}
				continue
			}
		}
		a.buryLocked(m, device)
	}
}

// endView ends a view and all its uses. It takes one of the turns to unmount it, so that views end one after another.
func (a *agent) endView(m *mounted, survey *fusefs.Survey, turns chan struct{}) {
	a.mu.Lock()
	live := a.dropLocked(m)
	a.mu.Unlock()
	if live {
		turns <- struct{}{}
		m.unmountWith(survey)
		<-turns
		m.release()
	}
}

// dropLocked forgets a view. If it reports that the view was live, the caller must
// unmount and release it.
func (a *agent) dropLocked(m *mounted) (live bool) {
	live = a.views[m.id] != nil
	delete(a.views, m.id)
	for _, u := range m.Uses {
		u.end()
	}
	m.Uses = nil
	return live
}

func (m *mounted) unmount() { m.unmountWith(fusefs.NewSurvey()) }

// unmountDeserted reads no table of mounts, so that a job's end costs the same beside any number of others.
func (m *mounted) unmountDeserted() {
	if m.fs.Live().Err() == nil {
		warnOfDrain(m.id, m.fs.Drain(fusefs.NoUsers(), false))
	}
	if err := mounts.DestroyMaster(m.master, m.device); err != nil {
		slog.Warn("can't remove a view's mounts", "view", m.id, "error", err)
	}
}

// unmountEnded follows the last use. It searches the machine for a job's processes only if Linux shows that some are left.
func (m *mounted) unmountEnded() {
	if m.public || m.fs.Live().Err() != nil {
		m.unmount()
		return
	}
	abort, err := mounts.OpenAbort(m.master, m.device)
	if err != nil {
		slog.Debug("a view's end takes a search of the machine", "view", m.id, "error", err)
		m.unmount()
		return
	}
	defer abort.Close()
	warnOfDrain(m.id, m.fs.DrainIfUsed(func() error { return mounts.DetachMaster(m.master, m.device) }))
	if _, err := abort.WriteString("1"); err != nil {
		slog.Warn("can't end a view that a process still has", "view", m.id, "error", err)
	}
}

func (m *mounted) unmountWith(survey *fusefs.Survey) {
	if m.fs != nil && m.fs.Live().Err() == nil {
		warnOfDrain(m.id, m.fs.Drain(survey, m.public))
	}
	if err := mounts.Destroy(m.master, m.id); err != nil {
		slog.Warn("can't remove a view's mounts", "view", m.id, "error", err)
	}
}

// release waits a few seconds at most for the destination.
func (m *mounted) release() {
	m.releasePin()
	m.removeRecord()
}

func (m *mounted) releasePin() {
	if m.lease != nil {
		_ = m.lease.Release(context.Background()) // It fails only when its context ends.
	}
}

func (m *mounted) removeRecord() {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.endRecorder()
	_ = os.Remove(m.master + fusefs.WalksSuffix) // Few views have one.
	removeFromMemory(m.id)
	if err := os.Remove(m.master + recordSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("can't remove a view's record", "error", err)
	}
}

// cachedPath is like fusefs.LedgerPath, for the list of the files that a view has read.
func cachedPath(view string) string { return "/run/farsnap-" + view + ".cached1" }

// removeFromMemory removes whichever files a view has there.
func removeFromMemory(view string) {
	_ = os.Remove(fusefs.LedgerPath(view))
	_ = os.Remove(abortedPath(view))
	_ = os.Remove(cachedPath(view))
	_ = os.Remove(copiesPath(view))
	_ = os.Remove(looksPath(view))
}

// reportLocked describes the view to a user.
func (m *mounted) reportLocked(uid uint32) *pb.AgentView {
	report := &pb.AgentView{Pin: m.Pin, ReadTimeoutNanos: int64(m.ReadTimeout), Stall: m.lease.Stall(), FailedReads: m.problemLocked(uid)}
	if what := m.wrongWarning(); what != "" && report.FailedReads == nil {
		report.FailedReads = &pb.Problem{What: what, Remedy: "move to a newer snapshot; `farsnap status` at the source says more"}
	}
	stats := m.view.Stats()
	if uid != 0 {
		stats = view.Redact(stats)
	}
	if uid != 0 && uid != m.view.User() {
		stats.DataSet = nil
	}
	report.Stats, _ = json.Marshal(stats)
	for _, u := range m.Uses {
		report.Uses = append(report.Uses, &pb.ViewUse{Owner: u.Owner, Path: u.Path, Pid: int32(u.Process.PID), SinceUnix: u.Since.Unix()})
	}
	report = pb.Redact(report, uid)
	if slices.ContainsFunc(m.Uses, func(u *use) bool { return u.Owner.Uid == uid }) {
		report.Pin = m.Pin // They have passed enter.
	}
	return report
}
