package layer

import (
	"cmp"
	"slices"
	"time"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
)

// baseline is the upper directory as it was last seen, and what the kept directory still lacks of it.
// All that is here runs in a task whose working directory is the layer's.
type baseline struct {
	origin
	stamps map[string]stamp
	// unlisted has the paths that this job or an earlier one has removed from directories which its user can't list.
	unlisted [][]byte
}

// origin is the state of a kept directory that a layer started from, or last left.
type origin struct {
	Kept  uuid.UUID `json:"kept"`
	Saves uint64    `json:"saves,omitzero"`
}

// due says why a path has to be copied out. A greater one includes the lesser.
type due uint8

const (
	notDue due = iota
	// incidental is a new style, a directory's time, or another name of a file that has a new one.
	incidental
	// doubted may be a change or a mere copy-up, since the view wasn't there to tell.
	doubted
	changed
)

// stamp is what is known of one path.
type stamp struct {
	// While these two stay the same, so does a file. A job can't set them. Ctime is 0 if a write may have been under way.
	Ino        uint64 `json:"ino,omitzero"`
	Ctime      int64  `json:"ctime_nanos,omitzero"`
	IsDir      bool   `json:"dir,omitzero"`
	Generation uint32 `json:"generation,omitzero"` // tells it from an earlier one with that number
	look
	Owner  uint32 `json:"owner,omitzero"`
	Target uint64 `json:"target,omitzero"` // a hash of a link's

	Absent bool `json:"absent,omitzero"` // The job sees nothing there that can be kept.
	Mirror bool `json:"mirror,omitzero"` // It is just as in the snapshot, and isn't kept.
	Covers bool `json:"covers,omitzero"` // The snapshot has that path too.
	Hides  bool `json:"hides,omitzero"`  // Nothing of the snapshot shows at or below it.
	Unsure bool `json:"unsure,omitzero"` // It hides, but the snapshot may have nothing there.
	// Stripped is set for a directory that has a default ACL, or lacks an ACL which a copy in may give it, from the snapshot or from its parent.
	Stripped bool `json:"stripped,omitzero"`
	Thinned  bool `json:"thinned,omitzero"` // It is a directory that lacks one of the snapshot's xattrs.

	Due    due  `json:"due,omitzero"`
	Clears bool `json:"clears,omitzero"` // That it hides is a part of what is due.
	// Versions has those of a due path that the kept directory may have. It is nil if they aren't known.
	Versions []version `json:"versions,omitzero"`
	// Restyled is set if the job has changed only who may use the path. It has the style from before that.
	Restyled *style `json:"restyled_from,omitzero"`
}

// hasInodeOf takes no generation for a match, since format 1 has none.
func (s stamp) hasInodeOf(was stamp) bool {
	return s.Ino == was.Ino && (was.Generation == 0 || s.Generation == was.Generation)
}

// style says who may use an entry.
type style struct {
	Mode uint32 `json:"mode,omitzero"`
	GID  uint32 `json:"gid,omitzero"`
	ACL  uint64 `json:"acl,omitzero"`
}

// keepStyle completes the stamp of a path whose contents are as they were when it had that look.
func (s *stamp) keepStyle(was stamp, from look) {
	s.Restyled = was.Restyled
	if s.style != from.style {
		s.Due, s.Restyled = max(s.Due, incidental), cmp.Or(was.Restyled, &from.style)
	}
	if s.Xattrs != from.Xattrs {
		s.Due = max(s.Due, incidental)
	}
}

// look is what a copy keeps of an entry, but for its contents. Format 1 has none.
type look struct {
	style
	Size   int64    `json:"size,omitzero"`
	Mtime  [2]int64 `json:"mtime,omitzero"`
	Xattrs uint64   `json:"xattrs,omitzero"` // a hash of the user's
}

func lookOf(e entry) look {
	l := look{style: style{Mode: e.Stat.Mode, GID: e.Stat.Gid}, Mtime: [2]int64{e.Stat.Mtim.Sec, e.Stat.Mtim.Nsec}}
	if !e.Mode.IsDir() {
		l.Size = e.Stat.Size
	}
	if e.ACL != nil || e.Default != nil {
		l.ACL = xxh3.Hash(slices.Concat(e.ACL, e.Default))
	}
	for _, p := range e.xattrs {
		l.Xattrs = xxh3.HashSeed(slices.Concat(p.Name, []byte{0}, p.Value), l.Xattrs)
	}
	return l
}

// targetHash is 0 for all but a link.
func (e entry) targetHash() uint64 {
	if e.Target == nil {
		return 0
	}
	return xxh3.Hash(e.Target)
}

// mayShareContents is false if a file was surely written since it had another look.
func (l look) mayShareContents(was look) bool {
	return l.Size == was.Size && l.Mtime == was.Mtime && l.Mode&unix.S_IFMT == was.Mode&unix.S_IFMT
}

// storedBaseline has paths as bytes, since they needn't be UTF-8.
type storedBaseline struct {
	origin
	Entries  []storedStamp `json:"entries"`
	Unlisted [][]byte      `json:"unlisted,omitempty"`
}

type storedStamp struct {
	Path []byte `json:"path"`
	stamp
}

func loadBaseline() (baseline, error) {
	var stored storedBaseline
	err := durable.LoadSince(baselineFile, 1, format, &stored)
	b := baseline{stored.origin, map[string]stamp{}, stored.Unlisted}
	for _, e := range stored.Entries {
		b.stamps[string(e.Path)] = e.stamp
	}
	return b, err
}

// save syncs the layer first. A file that a power cut took from it would count as removed by the job.
func (b baseline) save(disk string) error {
	if err := syncFileSystem(disk); err != nil {
		return err
	}
	return b.write()
}

func (b baseline) write() error {
	stored := storedBaseline{origin: b.origin, Unlisted: b.unlisted}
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

// awaitTick returns once earlier changes have earlier ctimes than later ones.
func awaitTick() {
	for asked := time.Now(); fileTime() <= asked.UnixNano() && time.Since(asked) < time.Second; {
		time.Sleep(time.Millisecond)
	}
}
