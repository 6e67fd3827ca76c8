package layer

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/base/durable"
)

const (
	// A history with more than maxMarks forgets those that are older than remembered. A copy that late goes by the files' own times.
	maxMarks   = 100_000
	remembered = 30 * 24 * time.Hour
)

// aspect is one way in which a path can have changed.
type aspect uint64

const (
	itself  aspect = iota
	within         // something was put below it
	cleared        // what the snapshot has below it was removed
)

// mark says which copy made a change.
type mark struct {
	Save    uint64 `json:"s"`
	IsFile  bool   `json:"f,omitzero"`
	Covers  bool   `json:"c,omitzero"`
	Doubted bool   `json:"d,omitzero"` // Its job may not have changed the path.
	Ctime   int64  `json:"t,omitzero"` // in its layer, or 0 for a removal
}

// author describes one copy to a kept directory.
type author struct {
	Layer string    `json:"layer"`
	Run   string    `json:"run,omitzero"`
	Start uint64    `json:"start,omitzero"` // the last save that its layer started with
	At    time.Time `json:"at"`             // when its job or step ended
}

// history says who last changed each path of a kept directory. With it, copies that run in any order
// give what they would in the order of their jobs' ends.
type history struct {
	Authors map[uint64]author `json:"authors"` // by the number of their save
	Marks   map[uint64]mark   `json:"marks"`   // by a hash of the path and aspect
}

func loadHistory() (history, error) {
	h := history{map[uint64]author{}, map[uint64]mark{}}
	if err := loadOwn(historyFile, &h); !errors.Is(err, fs.ErrNotExist) {
		return h, err
	}
	return h, nil
}

func (h history) saveHistory() error {
	if len(h.Marks) > maxMarks {
		maps.DeleteFunc(h.Marks, func(_ uint64, m mark) bool { return time.Since(h.Authors[m.Save].At) > remembered })
	}
	used := map[uint64]author{}
	for _, m := range h.Marks {
		used[m.Save] = h.Authors[m.Save]
	}
	return durable.Save(historyFile, format, history{used, h.Marks})
}

func keyOf(name string, a aspect) uint64 { return xxh3.HashStringSeed(name, uint64(a)) }

func (h history) get(name string, a aspect) mark { return h.Marks[keyOf(name, a)] }

// notePut also marks the directories above a path.
func (h history) notePut(name string, m mark) {
	h.Marks[keyOf(name, itself)] = m
	for dir := path.Dir(name); dir != "." && h.get(dir, within).Save != m.Save; dir = path.Dir(dir) {
		h.Marks[keyOf(dir, within)] = mark{Save: m.Save}
	}
}

// rivals describes what other layers have done to a path since one layer started.
type rivals struct {
	any        bool
	otherJob   bool // not just another node of this one
	later      bool // it ended later
	mayBeLater bool // likewise, but its change is in doubt
}

func (r rivals) and(o rivals) rivals {
	return rivals{r.any || o.any, r.otherJob || o.otherJob, r.later || o.later, r.mayBeLater || o.mayBeLater}
}

// referee reads a history for one copy.
type referee struct {
	history
	self  author
	start uint64 // the last save that the layer started with
	late  bool
	above map[string][2]rivals // by directory: those who put a file in its place or a parent's, and those who cleared one
}

func (r *referee) rivalsOf(m mark) rivals {
	by := r.Authors[m.Save]
	if m.Save <= r.start || by.Layer == r.self.Layer {
		return rivals{}
	}
	// An end in the future shows a wrong clock, which must not make a job lose its writes without a word.
	later := by.At.After(r.self.At) && (r.late || by.At.Before(time.Now()))
	return rivals{true, by.Run == "" || by.Run != r.self.Run, later && !m.Doubted, later && m.Doubted}
}

func (r *referee) inherited(dir string) [2]rivals {
	found, known := r.above[dir]
	if !known && dir != "." {
		found = r.inherited(path.Dir(dir))
		if m := r.get(dir, itself); m.IsFile {
			found[0] = found[0].and(r.rivalsOf(m))
		}
		clearers := r.rivalsOf(r.get(dir, cleared))
		clearers.later = clearers.later && clearers.otherJob
		found[1] = found[1].and(clearers)
		r.above[dir] = found
	}
	return found
}

// rivalsFor returns those whose changes a packet would undo.
func (r *referee) rivalsFor(p packet) rivals {
	name := string(p.Path)
	above := r.inherited(path.Dir(name))
	m := r.get(name, itself)
	found := r.rivalsOf(m)
	// A job's nodes end together, so there the later write wins. A removal has no time, and takes no file that its node never saw.
	if found.any && !found.otherJob && !m.Doubted {
		found.later = m.Ctime > p.Stat.Ctim.Nano()
	}
	found = found.and(above[0])
	if p.Stamp.Covers {
		found = found.and(above[1])
	}
	if !p.Stamp.Absent && !p.Mode.IsDir() {
		found = found.and(r.rivalsOf(r.get(name, within)))
	}
	return found
}
