package synthetic

import (
	"strconv"
	"syscall"

	"farsnap/internal/model/tree"
)

// Sizes of files. Data has 80% near 4 KB, 17% near 150 KB, 2.8% near 10 MB and
// 0.2% near 1 GB. The shared set has 35 KB on average.
var (
	dataSizes = curve{
		{0, 0}, {0.008, 0}, {0.008, 1000}, {0.4, 4000}, {0.8, 7000},
		{0.8, 50e3}, {0.97, 250e3}, {largeQuantile, 5e6}, {0.998, 15e6}, {0.998, 0.5e9}, {1, 1.5e9},
	}
	sharedSizes = curve{
		{0, 0}, {0.02, 0}, {0.25, 1200}, {0.5, 4000}, {0.75, 15e3}, {0.9, 49e3}, {0.96, 100e3},
		{0.99, 347e3}, {0.997, 900e3}, {0.999, 2.5e6}, {0.9998, 9e6}, {1, 23e6},
	}
)

const (
	largeQuantile = 0.97

	// historyStart is when events begin, in seconds. The first snapshot's files
	// date from the eight years before.
	historyStart    = 1_767_225_600
	year            = 365 * 86400
	eventsPerSecond = 8192

	// strays is how many cells at the end of a directory have their last slot in
	// the area's next directory.
	strays = 2
)

var (
	fileModes = [...]uint32{0o644, 0o664, 0o444, 0o755}
	dirModes  = [...]uint32{0o755, 0o775, 0o2775}
)

// home is what the cells of one directory have in common.
type home struct {
	dir
	low, high int64 // its cells
	style     uint64
	made      int64 // in seconds
	uid       uint32
}

func newHome(d dir) home {
	h := home{dir: d, low: d.firstCell + d.cellsBefore(d.n), high: d.firstCell + d.cellsBefore(d.n+1), uid: d.uid}
	h.style = hash(d.key, -d.n-1<<32)
	h.made = historyStart - year - int64(d.key>>16%(7*year)) + int64(hash(h.style, 0)%(year/4))
	if h.kind == dataArea && h.uid != 0 && hash(h.style, 1)%8 == 0 {
		h.uid += uint32(h.style % 5) // a colleague's
	}
	return h
}

// slotDir returns the directory that has a slot of one of h's cells.
func (h *home) slotDir(cell int64, slot int) dir {
	if slot == 2 && cell >= h.high-strays && h.n+1 < h.dirs {
		return dir{h.area, h.n + 1}
	}
	return h.dir
}

// generation rises with the time of creation, as a transaction number does.
func generation(made int64) uint64 { return uint64(made-historyStart+9*year) / 30 }

func (t Tree) eventTime(step, turn int64, random uint64) tree.Time {
	return tree.Time{Sec: historyStart + ((step-1)*t.turns.n+turn)/eventsPerSecond, Nsec: uint32(random % 1e9)}
}

// setDir makes e describe a directory, apart from its link.
func (t Tree) setDir(e *Entry, d dir) {
	h := newHome(d)
	steps, turn := t.steps(t.cells + d.number())
	changed := tree.Time{Sec: h.made + (h.high-h.low)/8, Nsec: uint32(h.style % 1e9)}
	if steps > 0 {
		changed = t.eventTime(steps, turn, hash(h.style, steps))
	}
	*e = Entry{dir: d}
	e.Attr = tree.Attr{
		FileID: tree.FileID{Ino: t.ino(d.number()), Gen: generation(h.made)},
		Mode:   syscall.S_IFDIR | dirModes[steps%int64(len(dirModes))],
		UID:    h.uid, GID: h.gid, Nlink: 1, Size: 4096, Blocks: 8, Mtime: changed, Ctime: changed,
	}
}

// setFile makes e describe an inode that is in use, apart from its link.
func (t Tree) setFile(e *Entry, h *home, c *cell, i int) {
	n := &c.inodes[i]
	fixed := hash(c.key, cellSlots+i) // for all uses of the inode number
	stamp := hash(fixed, n.stamped)
	made := h.made + (c.number-h.low)/8
	*e = Entry{contents: contents{key: hash(^fixed, n.written), text: true}}
	e.FileID = tree.FileID{Ino: t.ino(t.serial(c.number, i)), Gen: generation(made) + uint64(n.born)<<24}
	e.Mode = syscall.S_IFREG | fileModes[0]
	e.UID, e.GID, e.Nlink = h.uid, h.gid, n.nlink()
	e.Mtime = tree.Time{Sec: made + int64(stamp>>62), Nsec: uint32(stamp % 1e9)}
	if n.stamped > 0 {
		e.Mtime = t.eventTime(n.stamped, c.turn, stamp)
	}
	switch e.Ctime = e.Mtime; {
	case n.touched > n.stamped:
		e.Ctime = t.eventTime(n.touched, c.turn, hash(fixed, n.touched))
	case n.touched == 0 && h.style>>40%4 == 0: // copied here with its mtime kept
		e.Ctime = tree.Time{Sec: made + year/2, Nsec: uint32(fixed % 1e9)}
	}
	if n.chmodded > 0 {
		e.Mode = syscall.S_IFREG | fileModes[1+(fixed>>8+uint64(n.chmodded/cycleSteps))%3]
	}

	switch h.kind {
	case bigArea:
		e.Size, e.text = bigSize, i == 1
	case sharedArea:
		e.wide = t.wide
		pair := t.sharedRank(c.number, i) / 2
		if e.Size = t.sharedSize(pair); h.env > 0 && (t.differs[pair] || n.born > 0 || n.written > 0 && !t.spec.Appends) {
			fixed = hash(fixed, h.env)
			e.key = hash(^fixed, n.written)
		}
	case dataArea:
		quantile, oddity := fraction(fixed), hash(fixed, -1)
		if c.number == h.firstCell && i == 0 {
			quantile = largeQuantile + 0.01 // so that every share has a large file
		}
		e.Size, e.text = dataSizes.at(quantile), oddity>>32%10 == 0
		switch odd := oddity % 200; {
		case odd < 2 && quantile < 0.8:
			e.Mode = syscall.S_IFLNK | 0o777
			e.Target = "../" + pick(e.key, words) + "/" + strconv.FormatUint(e.key>>24, 36)
			e.Size = int64(len(e.Target))
			return
		case odd < 4:
			e.sparse = true
		case odd < 8:
			e.Xattrs = []tree.Xattr{{Name: "user.checksum", Value: strconv.FormatUint(stamp, 16)}}
		}
	}
	if t.spec.Appends {
		e.key = hash(^fixed, n.born)
		e.Size += (n.stamped - n.born) * (e.Size/256 + 1)
	} else if n.stamped > 0 {
		e.Size += int64(stamp>>32) % (e.Size/8 + 64)
	}
	if t.spec.MaxSize > 0 {
		e.Size = min(e.Size, t.spec.MaxSize)
	}
	e.Blocks = e.storedPages(e.Size) * (pageSize / 512)
}

// sharedRank orders the shared set's files by size. Jobs read the even ranks, so
// those have the stated sizes whatever the seed, and so have the unread ones.
func (m *Model) sharedRank(cell int64, inode int) int64 {
	return m.sharedRanks.forward(cell%m.sharedCells*2 + int64(inode%2))
}
