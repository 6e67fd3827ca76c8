package layer

import (
	"maps"
	"os"
	"path"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
)

// baseline is the upper directory as it was at the last copy to or from a kept directory.
// All that is here runs in a task whose working directory is the layer's.
type baseline struct {
	kept   uuid.UUID
	stamps map[string]stamp
}

// stamp changes whenever an entry does. A job can't set any part of it.
type stamp struct {
	Ino   uint64 `json:"ino"`
	Ctime int64  `json:"ctime_nanos"`
	IsDir bool   `json:"dir,omitzero"`
}

func stampOf(e entry) stamp { return stamp{e.Stat.Ino, e.Stat.Ctim.Nano(), e.Mode.IsDir()} }

// storedBaseline has paths as bytes, since they needn't be UTF-8.
type storedBaseline struct {
	Kept    uuid.UUID     `json:"kept"`
	Entries []storedStamp `json:"entries"`
}

type storedStamp struct {
	Path []byte `json:"path"`
	stamp
}

func loadBaseline() (baseline, error) {
	var stored storedBaseline
	err := durable.Load(baselineFile, format, &stored)
	b := baseline{stored.Kept, map[string]stamp{}}
	for _, e := range stored.Entries {
		b.stamps[string(e.Path)] = e.stamp
	}
	return b, err
}

// save syncs the layer first. A file that a power cut took from it would count as removed by the job.
func (b baseline) save() error {
	if err := syncFileSystem(diskDir); err != nil {
		return err
	}
	return b.write()
}

func (b baseline) write() error {
	stored := storedBaseline{Kept: b.kept}
	for name, stamp := range b.stamps {
		stored.Entries = append(stored.Entries, storedStamp{[]byte(name), stamp})
	}
	return durable.Save(baselineFile, format, stored)
}

// fileTime returns the earliest ctime that a change from now on can get.
func fileTime() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // It fails only for a bad clock.
	return now.Nano()
}

// mayChangeUnseen reports whether a write may have been under way when a regular file was looked at. A write sets
// the ctime only at its start. The kernel refuses a read lease while anybody has the file open for writing.
func (e entry) mayChangeUnseen() bool {
	if _, err := unix.FcntlInt(e.file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return true
	}
	_, _ = unix.FcntlInt(e.file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // Otherwise it ends when the file is closed.
	now, err := e.file.Stat()
	return err != nil || now.Size() != e.Stat.Size
}

// walkUpper visits the upper directory, as ".", and then its entries.
func walkUpper(visit func(entry) error) error {
	disk, err := os.Open(diskDir)
	if err != nil {
		return err
	}
	defer disk.Close()
	top, err := openEntry(disk, path.Base(upperDir))
	if err != nil {
		return err
	}
	defer top.file.Close()
	top.Path = []byte(".")
	if err := visit(top); err != nil {
		return err
	}
	return walk(top.file, "", visit)
}

// hasStamp is false for whiteouts. They are links to one inode, so each new one changes the ctime of all.
func (e entry) hasStamp() bool { return e.isCopied() && string(e.Path) != "." }

// stamper makes the stamps for a new baseline.
type stamper struct{ began int64 }

// startStamping syncs the layer, since a write to a mapping changes the ctime only if its page was clean.
func startStamping() (stamper, error) { return stamper{fileTime()}, syncFileSystem(diskDir) }

func (s stamper) stamp(e entry) stamp {
	stamp := stampOf(e)
	if stamp.Ctime >= s.began { // It could change again unseen, so the next copy takes it anyway.
		stamp.Ctime = 0
	}
	return stamp
}

// doubtChanges stores a baseline in which no path that a copy is about to change matches any entry.
// If that copy fails halfway, the next one writes or removes them all, even if the job has undone its changes.
func (b baseline) doubtChanges() error {
	stamps := map[string]stamp{}
	for name, was := range b.stamps {
		stamps[name] = stamp{IsDir: was.IsDir}
	}
	err := walkUpper(func(e entry) error {
		if name := string(e.Path); b.stamps[name] == stampOf(e) {
			stamps[name] = stampOf(e)
		} else if e.hasStamp() {
			stamps[name] = stamp{IsDir: stamps[name].IsDir || e.Mode.IsDir()}
		}
		return nil
	})
	if err != nil || maps.Equal(stamps, b.stamps) {
		return err
	}
	return baseline{b.kept, stamps}.save()
}

type noteOrder struct {
	Dir  string
	Kept uuid.UUID
}

// noter writes a layer's first baseline, before its job starts.
var noter = defineTask("farsnap-note", func(o noteOrder) (none struct{}, err error) {
	if err := os.Chdir(o.Dir); err != nil {
		return none, err
	}
	for loaded := time.Now(); fileTime() <= loaded.UnixNano() && time.Since(loaded) < time.Second; {
		time.Sleep(time.Millisecond)
	}
	stamper, err := startStamping()
	if err != nil {
		return none, err
	}
	stamps := map[string]stamp{}
	err = walkUpper(func(e entry) error {
		if e.hasStamp() {
			stamps[string(e.Path)] = stamper.stamp(e)
		}
		return nil
	})
	if err != nil {
		return none, err
	}
	return none, baseline{o.Kept, stamps}.save()
})
