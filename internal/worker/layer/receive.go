package layer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/worker/local"
)

// maxPacket fits a socket's default buffer, and a path of some 100,000 bytes.
const maxPacket = 160 << 10

// promptCopy is how long after a job's end nobody is expected to have edited its results by hand.
const promptCopy = 10 * time.Second

type receiveOrder struct {
	Save   saveOrder
	Origin origin
}

// dir follows the links in the job's path, unless they now lead away from the directory that it started with.
func (o receiveOrder) dir() string {
	isOrigin := func(dir []byte) bool {
		var m manifest
		return loadOwn(path.Join(string(dir), manifestFile), &m) == nil && m.ID == o.Origin.Kept
	}
	if s := o.Save; !s.Elsewhere && !s.HasProof && !bytes.Equal(s.Keep, s.Resolved) && len(s.Resolved) > 0 && !isOrigin(s.Keep) && isOrigin(s.Resolved) {
		return string(s.Resolved)
	}
	return string(o.Save.Keep)
}

type receipt struct {
	origin
	outcome
	Number uint64
}

// receiver runs as the user, and is given a socket to the saver. It writes only what the job has
// changed, so jobs and nodes that share a directory add up.
var receiver = defineTask("farsnap-keep", func(o receiveOrder) (got receipt, err error) {
	pulse.pipe = os.NewFile(firstFile+2, "pulse")
	conn, err := local.FileConn(os.NewFile(firstFile, "socket"))
	if err != nil {
		return got, err
	}
	dir := o.dir()
	defer func() {
		if err != nil && dir != string(o.Save.Keep) {
			err = fmt.Errorf("they go to %q, where that led at the job's start, unless --to gives another directory: %w", dir, err)
		}
	}()
	k, err := openKept(dir, inheritedProof(o.Save.HasProof), o.Save.Base, unix.LOCK_EX)
	if err != nil {
		return got, err
	}
	defer k.lock.Close()
	if k.checkBase(o.Save.Base, false) != nil {
		return got, errors.New("it now lies over another snapshot or subtree, so these need another directory (--to)")
	}
	top, err := k.root.Open(".")
	if err != nil {
		return got, err
	}
	defer top.Close()
	a := applier{kept: k, order: o.Save, w: newWriter(top), current: k.ID == o.Origin.Kept && k.Saves >= o.Origin.Saves}
	a.passed, a.entered, a.stripped, a.clears = map[string]entry{}, map[string]bool{}, map[string]bool{}, map[string]span{}
	a.originals = map[string]*original{}
	a.w.isOut, a.w.syncs = true, !obeysSyncfs(top)
	if got.origin = o.Origin; !a.current {
		got.origin = origin{Kept: k.ID}
	}
	_, job := path.Split(o.Save.JobFile)
	self := author{Layer: o.Save.ID, Run: o.Save.Run, Job: job, Start: got.Saves, At: o.Save.At, Lingers: o.Save.Last && !o.Save.Late && job != ""}
	a.referee = referee{self: self, start: got.Saves, late: o.Save.Late, above: map[string]heritage{}, gone: map[string]bool{}}
	for _, name := range k.Removed {
		a.gone[string(name)] = true
	}
	if a.history, err = loadHistory(); err == nil {
		err = a.receive(conn)
	}
	if got.outcome, got.Number = a.outcome, a.Saves; o.Save.Last {
		k.forgetStart(o.Save.Run)
	}
	return got, err
})

// applier makes one layer's changes in a kept directory, which is locked.
type applier struct {
	kept
	referee
	outcome
	order     saveOrder
	w         *writer
	current   bool                 // The directory has all that isn't due.
	begun     bool                 // It has this copy's marker.
	resumed   bool                 // It had that already, from a copy that didn't end.
	passed    map[string]entry     // the layer's directories that it hasn't copied
	entered   map[string]bool      // those that were needed all the same
	stripped  map[string]bool      // of each directory that it has written
	originals map[string]*original // of those too, or nil if the copy shows all
	running   []string             // the names in startsDir
	clears    map[string]span      // the snapshot's directories that the job has removed, and when
	failed    failures
}

func (a *applier) marker() string { return path.Join(ownDir, savingPrefix+a.order.ID) }

// receive takes packets up to the last.
func (a *applier) receive(conn *local.Conn) error {
	for text := make([]byte, maxPacket); ; beat() {
		var p packet
		size, err := conn.Read(text)
		if err = cmp.Or(err, json.Unmarshal(text[:size], &p)); err != nil || len(p.Path) == 0 {
			return cmp.Or(err, a.finish(err == nil && p.Stamp.Due == notDue))
		}
		if p.Stamp.Absent && a.failed.count > 0 { // It may be the old name of a file that has failed.
			continue
		} else if p.Unlisted {
			a.Removed = append(a.Removed, p.Path) // It is saved only if the copy has begun, as for the path above it.
			continue
		}
		p.file = conn.Take()
		act, copies := a.choose(&p)
		if act != nil {
			if err := a.begin(); err != nil {
				return err
			}
			a.failed.add(p.Path, act(p))
		}
		if !copies && p.Mode.IsDir() {
			a.passed[string(p.Path)] = p.entry
		}
		p.file.Close()
		// Even if a later job has put something there, what the snapshot has is removed.
		if p.Stamp.Hides && (p.Stamp.Due > incidental || !a.current) {
			if err := a.begin(); err != nil {
				return err
			}
			a.hide(p)
		}
	}
}

// choose returns what to do with a packet, if anything, and whether that copies it.
func (a *applier) choose(p *packet) (act func(packet) error, copies bool) {
	switch wanted := a.isWanted(p); {
	case a.disputesStyle(*p):
		a.leaveOut(p.Path, true)
		return a.narrow, false
	case wanted:
		return a.apply, true
	case a.winsStyle(*p):
		return a.restyle, false
	case a.closesLater(*p):
		return a.close, false
	}
	return nil, false
}

// isWanted decides whether a packet changes the directory. Nothing older or unchanged may replace another's write.
func (a *applier) isWanted(p *packet) bool {
	others, seen := a.rivalsFor(*p)
	if !a.current {
		p.Stamp.Due = max(p.Stamp.Due, incidental)
	}
	// A step has saved it, and a job that has ended before this one has changed it without having seen that.
	isUndone := others.otherJob || others.any && p.Mode.IsRegular() || a.stylersOf(*p).otherJob && !a.stylerSaw(*p)
	if p.Stamp.Own && (!a.current || a.order.Last && !a.order.Late && isUndone && !seen) {
		p.repeated, p.Stamp.Due = p.Stamp.Due < changed, changed
	} else if p.Stamp.SavedInDoubt && others.otherJob && !seen { // Any copy says so, since the last can't fail the job.
		p.Stamp.Due = max(p.Stamp.Due, doubted)
	}
	switch {
	case p.Stamp.Due == notDue, p.Stamp.Absent && !a.current:
		return false
	case p.Stamp.Due == incidental, p.Stamp.Due == doubted && p.Mode.IsDir():
		return !others.any && (!a.stylersOf(*p).any || !p.Mode.IsDir() && p.Stat.Nlink > 1) && (!a.current || !a.hasOther(*p) && !a.sharesCopy(*p))
	case others.later && (!a.late || p.Stamp.Absent), p.Mode.IsDir() && (others.later || others.mayBeLater):
		return false
	case others.later, p.Stamp.Due == doubted && others.any, others.mayBeLater:
		a.leaveOut(p.Path, false)
	case others.unordered && a.differs(*p):
		a.leaveOut(p.Path, true)
	case (a.late || time.Since(a.endFor(*p)) > promptCopy) && a.hasNewer(*p):
		a.leaveOut(p.Path, false)
	default:
		return true
	}
	return false
}

func (a *applier) endFor(p packet) time.Time { return time.Unix(0, a.self.counts(p.changed()).To) }

// leaveOut makes the copy fail, once it has done all else.
func (a *applier) leaveOut(name []byte, unordered bool) {
	if a.Overtaken++; a.Example == nil {
		a.Example, a.Unordered = name[:min(len(name), 300)], unordered
	}
}

// differs is false if a packet's path is as the packet has it, so that no order matters. A directory's style is judged apart.
func (a *applier) differs(p packet) bool {
	name := keptPath(string(p.Path))
	there, err := a.w.read(name)
	switch {
	case name == ".":
		return a.TopMode == nil || *cmp.Or(a.TopGroup, &p.Stat.Gid) != p.Stat.Gid || *a.TopMode != p.Stat.Mode&0o3777 || !bytes.Equal(a.TopACL, p.ACL) || !bytes.Equal(a.TopDefault, p.Default)
	case p.Stamp.Absent:
		return !isMissing(err)
	case err != nil || there.Mode.Type() != p.Mode.Type():
		return true
	case !p.Mode.IsRegular():
		return !bytes.Equal(there.Target, p.Target)
	case there.Stat.Size != p.Stat.Size || !a.keepsStyle(p, there):
		return true
	}
	if there.file, err = a.w.open(name, os.O_RDONLY|unix.O_NONBLOCK); err != nil {
		return true
	}
	defer there.file.Close()
	theirs, theirErr := there.digest(a.w.buffer)
	ours, err := p.digest(a.w.buffer)
	return cmp.Or(theirErr, err) != nil || !bytes.Equal(theirs, ours)
}

// sharesCopy is for a file whose contents are unchanged. If its copy has got names since the job's start, that stays, since some may be another layer's.
func (a *applier) sharesCopy(p packet) bool {
	name := string(p.Path)
	if a.get(name, linked).Save <= a.start || a.w.links[p.id()] != "" {
		return false
	} else if there, err := a.w.read(keptPath(name)); err != nil || there.Mode.Type() != p.Mode.Type() {
		return false
	}
	a.w.links[p.id()] = keptPath(name)
	return true
}

// hasNewer reports whether another file was written at a path after the job's end. That finds what the history lacks, such as a user's own edits.
func (a *applier) hasNewer(p packet) bool {
	if by := a.Authors[a.get(string(p.Path), itself).Save]; !a.late && (by.Layer == a.self.Layer || by.sharesRun(a.self)) {
		return false // A step's copy takes what other steps write meanwhile.
	}
	there, err := a.w.read(keptPath(string(p.Path)))
	ended := a.endFor(p)
	return err == nil && a.hasOther(p) && time.Unix(there.Stat.Mtim.Unix()).After(ended) && time.Unix(there.Stat.Ctim.Unix()).After(ended)
}

// hasOther reports whether a file is at a packet's path that is no copy of it.
func (a *applier) hasOther(p packet) bool {
	there, err := a.w.read(keptPath(string(p.Path)))
	isOurs := there.Stat.Mtim.Sec == p.Stat.Mtim.Sec && there.Stat.Mtim.Nsec <= p.Stat.Mtim.Nsec && there.Stat.Size == p.Stat.Size
	if p.Target != nil { // Its copy may not have its time.
		isOurs = bytes.Equal(there.Target, p.Target)
	} else if p.Stat.Uid != a.order.UID { // The copy in has given it a new time.
		isOurs = there.Stat.Size == p.Stat.Size && there.Stat.Mtim.Nano() <= p.Stat.Mtim.Nano()
	}
	return err == nil && !there.Mode.IsDir() && !isOurs
}

// begin comes before the first change.
func (a *applier) begin() (err error) {
	if a.begun {
		return nil
	}
	if a.running, err = a.preserveStarts(); err != nil {
		return err
	}
	_, err = a.root.Lstat(a.marker())
	a.resumed = err == nil
	host, _ := os.Hostname()
	if err := cmp.Or(a.root.WriteFile(a.marker(), []byte(host), 0o600), durable.SyncDir(ownDir)); err != nil {
		return err
	}
	for number := range a.Authors { // A copy may have been cut off between its history and its manifest.
		a.Saves = max(a.Saves, number)
	}
	a.begun, a.Saves = true, a.Saves+1
	a.Authors[a.Saves] = a.self
	if top, passed := a.passed["."]; passed {
		if there, err := a.w.read("."); err == nil {
			a.w.keepTime(there)
		}
		return closeLike(a.w.top, top, a.order.Guarded)
	}
	return nil
}

func (a *applier) apply(p packet) error {
	name := string(p.Path)
	if name == "." {
		if p.Stamp.Due > incidental || !a.current {
			a.set(name, itself, mark{Save: a.Saves}.during(p.changed()))
			a.TopMode = new(p.Stat.Mode & 0o3777)
			a.TopACL, a.TopDefault, a.TopGroup = p.ACL, p.Default, new(p.Stat.Gid)
		}
		a.w.times[name] = p.entry
		return closeLike(a.w.top, p.entry, a.order.Guarded)
	}
	a.keepRunsMark(name)
	if p.Stamp.Absent {
		a.set(name, itself, mark{Save: a.Saves, WasNew: a.isRemade(name)}.during(p.changed()))
		return a.removeOne(keptPath(name))
	}
	covers, theirs := a.isSnapshots(p), a.respectStyle(&p)
	err := a.enter(path.Dir(name))
	if p.Path = []byte(keptPath(name)); err == nil && p.Mode.IsDir() {
		a.stripped[name], err = p.Stamp.Stripped, cmp.Or(a.w.mkdir(p.entry), a.noteOriginal(name, p.entry, p.Stamp.Restyled != nil))
	} else if err == nil {
		err = a.w.replace(p.entry)
	}
	if err == nil && (p.Stamp.Due > incidental || !a.current) {
		a.notePut(name, mark{Save: a.Saves, IsFile: !p.Mode.IsDir(), Covers: covers, Doubted: p.Stamp.Due < changed, Was: p.Was}.during(p.changed()))
	}
	if err == nil && !p.Mode.IsDir() && p.Stat.Nlink > 1 {
		a.set(name, linked, mark{Save: a.Saves})
	}
	if err == nil && p.hasNewStyle() && a.self.Job != "" {
		a.noteMade(name, p)
	}
	if err == nil && theirs != nil {
		return a.w.setAttributes(keptPath(name), *theirs)
	} else if err == nil && p.Stamp.Restyled != nil {
		a.noteStyle(name, p, false)
	}
	return err
}

// keepRunsMark comes before a path gets a new mark. A run's other nodes may still bring writes that have lost to the old one.
func (a *applier) keepRunsMark(name string) {
	m := a.get(name, itself)
	if run := a.Authors[m.Save].Run; run != a.self.Run && slices.Contains(a.running, hashedName(run)) {
		a.set(run+"/"+name, replaced, m)
	}
}

// removeOne leaves a directory in which others have put something.
func (a *applier) removeOne(name string) error {
	if dir, err := a.w.read(path.Dir(name)); err == nil && dir.Mode.IsDir() {
		a.w.keepTime(dir)
	}
	if err := a.w.remove(name, os.Remove); !errors.Is(err, unix.ENOTEMPTY) {
		return err
	}
	return nil
}

// enter readies a directory that the job hasn't changed for a change below it. If it is there, it stays as it is,
// unless another user has closed it at the source since an earlier snapshot.
func (a *applier) enter(name string) error {
	e, passed := a.passed[name]
	if !passed || name == "." || a.entered[name] {
		return nil
	} else if err := a.enter(path.Dir(name)); err != nil {
		return err
	}
	e.Path = []byte(keptPath(name))
	there, err := a.w.read(keptPath(name))
	if err == nil && there.Mode.IsDir() {
		if a.resumed && !a.isRivals(a.get(name, within)) { // It may have the time of that copy.
			a.w.keepTime(e)
		}
		a.w.keepTime(there)
		closed := there
		if closed.narrowTo(e); closed.Mode != there.Mode && e.Stat.Uid != a.order.UID {
			err = a.w.setAttributes(keptPath(name), closed)
		}
	} else {
		if err == nil {
			a.notePut(name, mark{Save: a.Saves})
		}
		err = cmp.Or(a.w.mkdir(e), a.noteOriginal(name, e, false))
	}
	a.entered[name] = err == nil
	return err
}

func (a *applier) hide(p packet) {
	if p.Stamp.Unsure {
		a.Unsure = append(a.Unsure, p.Path)
	} else {
		a.Removed = append(a.Removed, p.Path)
	}
	if name, at := string(p.Path), (span{p.Stamp.From, p.Stamp.By, true}); p.Stamp.Clears && a.current && !a.rivalsAt(a.get(name, cleared), at).later {
		a.set(name, cleared, mark{Save: a.Saves}.during(at))
		a.clears[name] = at
	}
}

// clear removes earlier jobs' versions of the snapshot's files from a directory that this job has removed. Their new files stay, since it never saw those.
func (a *applier) clear(dir string, at span) error {
	file, err := a.w.open(keptPath(dir), os.O_RDONLY|unix.O_DIRECTORY)
	if isMissing(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var doomed []string
	consider := func(e entry) error {
		if _, passed := a.passed[string(e.Path)]; passed || a.w.made[keptPath(string(e.Path))] { // The job has it.
			return nil
		}
		m, chmod := a.get(string(e.Path), itself), a.get(string(e.Path), styled)
		isSnapshots := chmod.Covers && a.isRivals(chmod)
		if others := a.rivalsAt(m, at); others.unordered && m.Covers {
			a.leaveOut(e.Path, true)
		} else if others.otherJob && !others.later && m.Covers || (e.Mode.IsDir() || isSnapshots) && m.Save <= a.start {
			doomed = append(doomed, keptPath(string(e.Path)))
		}
		return nil
	}
	if others := a.rivalsAt(a.get(dir, itself), at); !a.w.made[keptPath(dir)] && !others.later && !others.unordered {
		doomed = append(doomed, keptPath(dir))
	}
	err = walk(file, dir, consider)
	for _, name := range slices.Backward(doomed) {
		err = cmp.Or(err, a.removeOne(name))
	}
	return err
}

// finish records what was done, even if that isn't all. The marker goes only once all is on disk.
func (a *applier) finish(gotAll bool) error {
	if a.begun {
		for _, dir := range slices.Sorted(maps.Keys(a.clears)) {
			if gotAll && a.failed.count == 0 {
				a.failed.add([]byte(dir), a.clear(dir, a.clears[dir]))
			}
		}
		a.listOriginals()
		// syncfs reports the failed writes since its descriptor was opened.
		err := cmp.Or(a.w.finish(), os.NewSyscallError("syncfs", unix.Syncfs(int(a.w.top.Fd()))))
		if err = cmp.Or(a.failed.err(), err, a.saveHistory(), a.saveManifest()); err != nil {
			return err
		}
	}
	if !gotAll {
		return nil
	} else if err := a.root.Remove(a.marker()); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, durable.SyncDir(ownDir))
	}
	return nil
}

// obeysSyncfs is false in doubt. On FUSE and SMB, syncfs succeeds and tells the server nothing. NFS commits each file at its close.
func obeysSyncfs(dir *os.File) bool {
	var stat unix.Statfs_t
	known := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.NFS_SUPER_MAGIC}
	return unix.Fstatfs(int(dir.Fd()), &stat) == nil && slices.Contains(known, uint32(stat.Type))
}
