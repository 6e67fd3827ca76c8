package evict

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The model cache holds room blocks of one byte, in units of unitSize.
const room, unitSize = 1 << 13, 1 << 6

type unit struct {
	blocks []uint64
	used   int
	job    Job
	ours   *Unit[*unit]
}

// model is a cache under one of the designs that were compared.
type model struct {
	design string
	policy *Policy[*unit]
	random *rand.Rand
	units  []*unit
	index  map[uint64]*unit
	ended  map[Job]bool

	now, reads, hits, writes int
}

var designs = []string{"oldest", "idlest", "random", "running", "ours"}

func newModel(design string) *model {
	return &model{design: design, policy: New[*unit](room), random: rand.New(rand.NewPCG(1, 2)), index: map[uint64]*unit{}, ended: map[Job]bool{}}
}

func (m *model) victim() *unit {
	idlest := func(a, b *unit) int { return a.used - b.used }
	switch m.design {
	case "oldest":
		return m.units[0]
	case "random":
		return m.units[rand.New(rand.NewPCG(3, uint64(m.now))).IntN(len(m.units))]
	case "running": // Only what ended jobs have left may go.
		if left := slices.DeleteFunc(slices.Clone(m.units), func(u *unit) bool { return !m.ended[u.job] }); len(left) > 0 {
			return slices.MinFunc(left, idlest)
		}
	case "ours":
		u, _ := m.policy.Victim()
		return u.Value
	}
	return slices.MinFunc(m.units, idlest)
}

func (m *model) read(job Job, set, i int) {
	key := rand.NewPCG(uint64(set), uint64(i)).Uint64()
	m.now, m.reads = m.now+1, m.reads+1
	if u := m.index[key]; u != nil {
		m.hits, u.used, u.job = m.hits+1, m.now, job
		m.policy.Hit(u.ours, job, 1)
		return
	}
	full := len(m.index) >= room-unitSize
	if m.design == "ours" && !m.policy.Miss(key, job, 1, full) ||
		m.design == "running" && full && !slices.ContainsFunc(m.units, func(u *unit) bool { return m.ended[u.job] }) {
		return
	}
	if len(m.index) == room {
		gone := m.victim()
		for _, key := range gone.blocks {
			delete(m.index, key)
		}
		m.units = slices.DeleteFunc(m.units, func(u *unit) bool { return u == gone })
		m.policy.Remove(gone.ours)
	}
	if len(m.index)%unitSize == 0 {
		u := &unit{}
		u.ours, m.units = m.policy.Add(u), append(m.units, u)
	}
	u := m.units[len(m.units)-1]
	u.blocks, u.used, u.job, m.index[key], m.writes = append(u.blocks, key), m.now, job, u, m.writes+1
	m.policy.Wrote(u.ours, job, 1, 1)
}

func (m *model) end(job Job) {
	m.ended[job] = true
	m.policy.End(job)
}

// measure forgets the counts so far.
func (m *model) measure() { m.reads, m.hits, m.writes = 0, 0, 0 }

// passes reads a set of so many times the room.
func (m *model) passes(count int, job Job, set int, size float64, shuffled bool) {
	for range count {
		for i, other := range m.random.Perm(int(size * room)) {
			if shuffled {
				i = other
			}
			m.read(job, set, i)
		}
	}
}

func epochs(size float64, shuffled bool) func(*model) {
	return func(m *model) {
		m.passes(1, 9, 9, 1, false)
		m.end(9)
		m.passes(1, 1, 1, size, shuffled)
		m.measure()
		m.passes(3, 1, 1, size, shuffled)
	}
}

// crowd runs 60 jobs, four at a time. Each reads a program, and then three shuffled epochs of a
// slice. A few programs and slices are far more popular than the rest.
func crowd(m *model) {
	type step struct{ set, i int }
	popular := rand.NewZipf(m.random, 1.2, 1, 29)
	var running [4][]step
	var jobs [4]Job
	for last := Job(0); last < 60; {
		at := m.random.IntN(len(running))
		if len(running[at]) == 0 {
			m.end(jobs[at])
			last++
			jobs[at] = last
			program, slice := 100+int(popular.Uint64()), int(popular.Uint64())
			for i := range room / 64 {
				running[at] = append(running[at], step{program, i})
			}
			for range 3 {
				for _, i := range m.random.Perm(room / 8 * (1 + (slice+3)%7)) {
					running[at] = append(running[at], step{slice, i})
				}
			}
		}
		m.read(jobs[at], running[at][0].set, running[at][0].i)
		running[at] = running[at][1:]
	}
}

var workloads = []struct {
	name  string
	least int // percent of hits
	run   func(*model)
}{
	{"loop of 0.9", 100, epochs(0.9, false)},
	{"loop of 1.03", 90, epochs(1.03, false)},
	{"loop of 1.25", 75, epochs(1.25, false)},
	{"loop of 2", 45, epochs(2, false)},
	{"loop of 8", 11, epochs(8, false)},
	{"shuffles of 1.25", 72, epochs(1.25, true)},
	{"shuffles of 2", 44, epochs(2, true)},
	{"a job for each shuffle of 2", 40, func(m *model) {
		for job := range Job(4) {
			if job == 1 {
				m.measure()
			}
			m.passes(1, job+1, 1, 2, true)
			m.end(job + 1)
		}
	}},
	{"a job moves on to 0.5", 60, func(m *model) {
		m.passes(2, 1, 1, 1, true)
		m.passes(1, 1, 2, 0.5, true)
		m.measure()
		m.passes(5, 1, 2, 0.5, true)
	}},
	{"a twentieth of the old, and 0.5", 55, func(m *model) {
		m.passes(1, 1, 1, 1, true)
		m.end(1)
		for epoch := range 6 {
			if epoch == 1 {
				m.measure()
			}
			m.passes(1, 2, 1, 0.05, true)
			m.passes(1, 2, 2, 0.5, true)
		}
	}},
	{"a program after a scan of 3", 95, func(m *model) {
		for job := range Job(2) {
			m.passes(1, job+1, 1, 0.03, false)
			m.end(job + 1)
		}
		m.passes(1, 3, 2, 3, false)
		m.end(3)
		m.measure()
		m.passes(1, 4, 1, 0.03, false)
	}},
	{"uneven blocks of 10", 78, func(m *model) {
		popular := rand.NewZipf(m.random, 1.05, 1, 10*room)
		for i := range 20 * room {
			if i == 10*room {
				m.measure()
			}
			m.read(1, 1, int(popular.Uint64()))
		}
	}},
	{"a crowd of uneven jobs", 37, crowd},
}

func TestHitsOnLoopsShufflesAndUnevenTraffic(t *testing.T) {
	for _, w := range workloads {
		m := newModel("ours")
		w.run(m)
		assert.GreaterOrEqual(t, 100*m.hits/m.reads, w.least, w.name)
	}
}

// BenchmarkDesigns prints the table of journal/loops.md: hits and writes, in percent of reads.
func BenchmarkDesigns(*testing.B) {
	fmt.Println("\n| |", strings.Join(designs, " | "), "|")
	for _, w := range workloads {
		fmt.Print("| ", w.name, " |")
		for _, design := range designs {
			m := newModel(design)
			w.run(m)
			fmt.Printf(" %d; %d |", 100*m.hits/m.reads, 100*m.writes/m.reads)
		}
		fmt.Println()
	}
}

func TestSpareUnitsGoAfterUnwantedOnesAndBeforeAnyOther(t *testing.T) {
	p := New[string](room)
	for i, u := range []*Unit[string]{p.Add("running"), p.AddSpare("spare"), p.Add("ended")} {
		p.Miss(uint64(i), Job(1+i/2), 1, false)
		p.Wrote(u, Job(1+i/2), 1, 1)
	}
	p.End(2)
	for i, want := range []string{"ended", "spare", "running"} {
		assert.Equal(t, want != "running", p.Miss(uint64(10+i), 1, 1, true))
		u, _ := p.Victim()
		assert.Equal(t, want, u.Value)
		p.Remove(u)
	}
}
