package layer

import (
	"os"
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

// walkUpper visits the upper directory's entries. If asked, it returns the stamps for a new baseline.
func walkUpper(stamping bool, visit func(entry) error) (map[string]stamp, error) {
	upper, err := os.Open(upperDir)
	if err != nil {
		return nil, err
	}
	defer upper.Close()
	if !stamping {
		return nil, walk(upper, "", visit)
	}
	// A write to a mapping changes the ctime only if its page was clean.
	began, stamps := fileTime(), map[string]stamp{}
	if err := syncFileSystem(diskDir); err != nil {
		return nil, err
	}
	return stamps, walk(upper, "", func(e entry) error {
		stamp := stampOf(e)
		if stamp.Ctime >= began { // It could change again unseen, so the next copy takes it anyway.
			stamp.Ctime = 0
		}
		stamps[string(e.Path)] = stamp
		return visit(e)
	})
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
	stamps, err := walkUpper(true, func(entry) error { return nil })
	if err != nil {
		return none, err
	}
	return none, baseline{o.Kept, stamps}.save()
})
