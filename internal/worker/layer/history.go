package layer

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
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
	styled         // only who may use it
	// replaced keeps the mark of a run on several nodes, when another job changes the path. The run precedes the path.
	replaced
	linked // It was copied as one of several names of a file.
	made   // the style of a new directory, or of a new file that was changed after its write, for the job's other nodes
)

// mark says which copy made a change.
type mark struct {
	Save     uint64 `json:"s"`
	Kind     aspect `json:"k,omitzero"` // its aspect plus 1, or 0 if it doesn't say
	IsFile   bool   `json:"f,omitzero"`
	Covers   bool   `json:"c,omitzero"`
	WasNew   bool   `json:"e,omitzero"` // What it removed had come after the removal of the snapshot's.
	Doubted  bool   `json:"d,omitzero"` // Its job may not have changed the path.
	Narrowed bool   `json:"n,omitzero"` // It left the style that the contents' writer chose, and only narrowed that.
	AsMade   bool   `json:"m,omitzero"` // The directory is not known to have had a chmod.
	Ctime    int64  `json:"t,omitzero"` // The change came no earlier. It is 0 for a removal.
	Renamed  int64  `json:"r,omitzero"` // Against other jobs, no earlier than this either.
	By       int64  `json:"b,omitzero"` // The change may have come as late as that.
	Was      style  `json:"w,omitzero"` // a directory's style before its first chmod, or that of the snapshot's which it has replaced
}

func (m mark) span() span { return span{m.Ctime, max(m.Ctime, m.By), m.Ctime == 0} }

func (m mark) during(at span) mark {
	if m.Ctime = at.From; at.removal {
		m.Ctime, m.Renamed = 0, at.From
	}
	if at.To > m.Ctime {
		m.By = at.To
	}
	return m
}

// author describes one copy to a kept directory.
type author struct {
	Layer string    `json:"layer"`
	Run   string    `json:"run,omitzero"`
	Job   string    `json:"job,omitzero"`   // the name of its JobFile
	Start uint64    `json:"start,omitzero"` // the last save that its layer started with
	At    time.Time `json:"at"`             // when its job or step ended
	// Lingers says that a scheduler gave that time. A cancelled job may still write, and each such change has its own time.
	Lingers bool `json:"lingers,omitzero"`
}

// sharesRun goes by the job's id for a layer of format 1, which doesn't name its run. That may be an earlier one than any but the first.
func (a author) sharesRun(other author) bool {
	if a.Run == "" || other.Run == "" {
		named := a.Run + other.Run
		return a.Job != "" && a.Job == other.Job && (named == "" || strings.HasSuffix(named, " 0"))
	}
	return a.Run == other.Run
}

// counts returns when a change counts against other jobs' changes.
func (a author) counts(change span) span {
	if !a.Lingers {
		change = span{}
	}
	return change.andThen(moment(a.At.UnixNano()))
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

// find returns the key that a mark has, or would get. So small a seed only flips bits of a short name, and keyOf can
// give two paths one key for different aspects. The second to come takes a spare one.
func (h history) find(name string, a aspect) uint64 {
	key, spare := keyOf(name, a), xxh3.HashString(name+strings.Repeat("\x00", int(a)+1))
	_, hasSpare := h.Marks[spare]
	if kind := h.Marks[key].Kind; hasSpare || kind != 0 && kind != a+1 {
		return spare
	}
	return key
}

func (h history) get(name string, a aspect) mark { return h.Marks[h.find(name, a)] }

func (h history) set(name string, a aspect, m mark) {
	m.Kind = a + 1
	h.Marks[h.find(name, a)] = m
}

// notePut also marks the directories above a path.
func (h history) notePut(name string, m mark) {
	h.set(name, itself, m)
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		at := span{}.andThen(m.span())
		if last := h.get(dir, within); last.Save == m.Save {
			if at = at.andThen(last.span()); at == (span{}).andThen(last.span()) {
				return
			}
		}
		h.set(dir, within, mark{Save: m.Save}.during(at))
	}
}

// rivals describes what other layers have done to a path since one layer started.
type rivals struct {
	any        bool
	otherJob   bool // not just another node of this one
	later      bool // it ended later
	mayBeLater bool // likewise, but its change is in doubt
	unordered  bool // nothing tells which came later
}

func (r rivals) and(o rivals) rivals {
	return rivals{r.any || o.any, r.otherJob || o.otherJob, r.later || o.later, r.mayBeLater || o.mayBeLater, r.unordered || o.unordered}
}

// referee reads a history for one copy.
type referee struct {
	history
	self  author
	start uint64 // the last save that the layer started with
	late  bool
	above map[string]heritage // by directory
	gone  map[string]bool     // the snapshot's paths that earlier copies have removed
}

// heritage has the marks of a directory and those above it.
type heritage struct {
	files   []mark // that were put in the place of one
	cleared []mark
}

// rivalsAt orders a mark against a change of this layer's.
func (r *referee) rivalsAt(m mark, ours span) rivals {
	by, theirs := r.Authors[m.Save], m.span()
	if m.Save <= r.start || by.Layer == r.self.Layer {
		return rivals{}
	}
	otherJob := !by.sharesRun(r.self)
	byEnds := otherJob || m.Doubted // A job's nodes end together, so there the later change wins.
	switch {
	case byEnds:
		theirs, ours = by.counts(theirs.andThen(moment(m.Renamed))), r.self.counts(ours)
	case ours.removal: // No node's removal takes another's file.
		theirs, ours = moment(theirs.From), span{}
	case theirs.removal:
		theirs = span{}
	}
	later := theirs.From > ours.To
	unordered := !later && theirs.To > ours.From
	// An end in the future shows a wrong clock, which must not make a job lose its writes without a word.
	later = later && (!byEnds || r.late || theirs.From < time.Now().UnixNano())
	return rivals{true, otherJob, later && !m.Doubted, later && m.Doubted, unordered}
}

// isRivals reports whether another layer has made a mark since this one started.
func (r *referee) isRivals(m mark) bool { return r.rivalsAt(m, span{}).any }

func (r *referee) inherited(dir string) heritage {
	found, known := r.above[dir]
	if !known && dir != "." {
		found = r.inherited(path.Dir(dir))
		if m := r.get(dir, itself); m.IsFile {
			found.files = append(slices.Clip(found.files), m)
		}
		if m := r.get(dir, cleared); m.Save > 0 {
			found.cleared = append(slices.Clip(found.cleared), m)
		}
		r.above[dir] = found
	}
	return found
}

// missed reports whether a mark's author had started before a save.
func (r *referee) missed(m mark, save uint64) bool { return r.Authors[m.Save].Start < save }

// isSnapshots reports whether a packet changes what the snapshot has at its path. What a job puts where that was removed is new.
func (r *referee) isSnapshots(p packet) bool {
	isNew := p.Stamp.Hides && !p.Mode.IsDir() || r.isRemade(string(p.Path))
	return p.Stamp.Covers && (p.Stamp.Absent || !isNew)
}

// isRemade reports whether what this layer has at a path may have come after the removal of the snapshot's.
func (r *referee) isRemade(name string) bool {
	last := r.get(name, itself)
	return r.gone[name] && last.Save > 0 && !last.Covers && (last.IsFile || last.WasNew || !r.isRivals(last))
}

// rivalsFor returns those whose changes a packet would undo, and whether any had started with a step's copy of it.
func (r *referee) rivalsFor(p packet) (found rivals, seen bool) {
	name := string(p.Path)
	above := r.inherited(path.Dir(name))
	marks := append([]mark{r.get(name, itself), r.get(r.self.Run+"/"+name, replaced)}, above.files...)
	if r.isSnapshots(p) {
		marks = append(marks, above.cleared...)
	}
	if !p.Stamp.Absent && !p.Mode.IsDir() {
		marks = append(marks, r.get(name, within))
	}
	for _, m := range marks {
		others := r.rivalsAt(m, p.changed())
		found, seen = found.and(others), seen || others.any && !r.missed(m, p.Stamp.Saved)
	}
	return found, seen
}
