package synthetic

import (
	"math"
	"math/bits"
)

// Clock names a point in a model's history: the number of events so far. Events
// go round all cells and directories in one shuffled order, again and again.
type Clock int64

// A cell has three inode numbers, and three slots for names.
const (
	cellInodes = 3
	cellSlots  = 3
)

// inode is the state of one of a cell's inode numbers. All but slots give the
// step at which something last happened, where zero is before the first snapshot.
type inode struct {
	slots    uint8 // a bit for each of its names; none: the number is free
	born     int64
	written  int64 // the bytes changed
	stamped  int64 // size and mtime changed
	chmodded int64
	touched  int64 // anything changed
}

type cellState [cellInodes]inode

// edit changes one inode at a step.
type edit func(s *cellState, step int64)

func create(i, slot int) edit {
	return func(s *cellState, step int64) { s[i] = inode{1 << slot, step, step, step, 0, step} }
}

// rename gives an inode exactly these names. With none it is deleted.
func rename(i int, slots ...int) edit {
	return func(s *cellState, step int64) {
		s[i].slots, s[i].touched = 0, step
		for _, slot := range slots {
			s[i].slots |= 1 << slot
		}
	}
}

func overwrite(i int) edit {
	return func(s *cellState, step int64) { s[i].written, s[i].stamped, s[i].touched = step, step, step }
}

func overwriteQuietly(i int) edit {
	return func(s *cellState, step int64) { s[i].written, s[i].touched = step, step }
}

func chmod(i int) edit {
	return func(s *cellState, step int64) { s[i].chmodded, s[i].touched = step, step }
}

// cycle is the life of every cell. Inode 0 is always in use. Cells start at
// different steps, but only at those that find two names, so that the first
// snapshot has a known number of files.
var cycle = [...]struct {
	percent int // of cells that start here
	edits   []edit
}{
	{22, []edit{overwrite(0)}},
	{8, []edit{chmod(1)}},
	{20, []edit{create(2, 2)}},
	{0, []edit{rename(2)}},
	{10, []edit{rename(0, 2)}},
	{5, []edit{overwriteQuietly(1)}},
	{4, []edit{rename(0, 1), rename(1, 2)}},               // a swap
	{5, []edit{rename(1, 0), overwrite(1), create(2, 2)}}, // both names get other bytes
	{0, []edit{rename(2)}},
	{5, []edit{create(0, 1)}}, // the name and the inode number are reused
	{19, []edit{rename(1)}},
	{0, []edit{rename(0, 0, 1)}}, // a hard link
	{2, []edit{overwrite(0)}},
	{0, []edit{rename(0, 0)}},
	{0, []edit{create(1, 1)}},
}

const cycleSteps = int64(len(cycle))

var (
	// states has the state before each step of the cycle. Its steps count from the
	// start of the lap, so those of the lap before are zero or less.
	states [cycleSteps]cellState
	// starts gives each step its share of 100 places.
	starts []int64
	// inodesPerEvent and lossesPerEvent are averages over first steps: of inodes
	// changed, and of contents that only older snapshots still have.
	inodesPerEvent, lossesPerEvent float64
)

func init() {
	s := cellState{{slots: 1}, {slots: 2}}
	for step := -cycleSteps; step < cycleSteps; step++ {
		at := (step + cycleSteps) % cycleSteps
		states[at] = s
		for _, edit := range cycle[at].edits {
			edit(&s, step+1)
		}
		if step < 0 {
			continue
		}
		for range cycle[at].percent {
			starts = append(starts, at)
			for i, old := range states[at] {
				if s[i] != old {
					inodesPerEvent += 0.01
				}
				if old.slots != 0 && !s[i].sameContents(old) {
					lossesPerEvent += 0.01
				}
			}
		}
	}
	// Marks that no step sets would otherwise move with each lap.
	for at := range states {
		for i := range states[at] {
			if n := &states[at][i]; n.chmodded == 0 {
				n.chmodded = math.MinInt64 / 2
			}
		}
	}
}

func (n inode) sameContents(o inode) bool {
	return n.slots != 0 && o.slots != 0 && n.born == o.born && n.written == o.written
}

func (n inode) nlink() uint32 { return uint32(bits.OnesCount8(n.slots)) }

func (n inode) firstSlot() int { return bits.TrailingZeros8(n.slots) }

// After returns the clock at which about so many more files have changed.
func (c Clock) After(changes int64) Clock {
	return c + Clock(math.Ceil(float64(changes)/inodesPerEvent))
}

// steps returns how many events a cell, or cells + a directory, has had, and
// which event of a round is its own.
func (t Tree) steps(unit int64) (steps, turn int64) {
	if t.clock == 0 {
		return 0, 0
	}
	turn = t.turns.back(unit)
	return (int64(t.clock) - turn + t.turns.n - 1) / t.turns.n, turn
}

// cell is the state of a cell in one snapshot.
type cell struct {
	number int64
	key    uint64
	turn   int64
	inodes cellState
}

func (t Tree) cell(a *area, number int64) cell {
	c := cell{number: number, key: hash(a.key, number-a.env*t.sharedCells)}
	start := pick(c.key, starts)
	if a.kind == bigArea || a.kind == sharedArea && states[start][1].slots == 0 {
		start = 0 // these begin with two distinct files
	}
	var steps int64
	if a.kind != bigArea {
		steps, c.turn = t.steps(number)
	}
	at := (start + steps) % cycleSteps
	lap := steps - at // the step at which this lap began
	for i, n := range &states[at] {
		if n.slots != 0 {
			c.inodes[i] = inode{
				n.slots, max(lap+n.born, 0), max(lap+n.written, 0), max(lap+n.stamped, 0),
				max(lap+n.chmodded, 0), max(lap+n.touched, 0),
			}
		}
	}
	return c
}

// moved reports whether a directory is away from its first place. Every other
// event of a directory moves it, there and back.
func (t Tree) moved(d dir) bool {
	steps, _ := t.steps(t.cells + d.number())
	return d.n > 0 && (steps+d.n%2)/2%2 == 1
}

// parent returns the directory that holds d, which must not be the root. A move
// goes to a lower number, so it can't make a loop.
func (t Tree) parent(d dir) dir {
	if d.n == 0 {
		return dir{d.parent, 0}
	}
	n := (d.n - 1) / d.fanout
	if n > 0 && t.moved(d) {
		n--
	}
	return dir{d.area, n}
}
