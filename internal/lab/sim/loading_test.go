package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/tree"
)

// These tests count what a cold program waits for, and what look-ahead moves for it.

// load reads a library as a loader does: its header, and then pages near its end.
func (r rig) load(library *tree.Entry) {
	r.read(0, library, 0, 16<<10)
	for _, back := range []int64{1 << 20, 2 << 20, 3 << 19} {
		r.read(0, library, library.Size-back, library.Size-back+16<<10)
	}
}

func TestFilesBesideAWaitOvertakeAFill(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5, LinkMBps: 10}, func(r rig) {
		var packages [][]*tree.Entry
		r.layOut(func(t madeTree) {
			for i := range 100 {
				packages = append(packages, t.files(fmt.Sprint("package", i, "/%d.pyc"), 100, 20<<10))
			}
		})
		for _, modules := range packages[:40] {
			r.readAll(0, modules[:1])
		}
		assert.Greater(t, r.workers[0].view.Stats().LookAheadBytes, int64(150<<20), "all has been asked for")
		assert.Less(t, r.coldWaits(func() { r.readAll(0, packages[99]) }), 25)
	})
}

func TestGuessesStopWhereNoneIsRead(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5}, func(r rig) {
		var firsts []*tree.Entry
		r.layOut(func(t madeTree) {
			for i := range 60 {
				firsts = append(firsts, t.files(fmt.Sprint("class", i, "/%d.jpg"), 200, 1<<20)[0])
			}
		})
		r.readAll(0, firsts)
		stats, _ := r.settled(0)
		assert.Positive(t, stats.LookAheadBytes)
		assert.Less(t, stats.LookAheadBytes, int64(48<<20))
	})
}

func TestALoaderOfSmallFilesBringsFewOfTheLongOnes(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5}, func(r rig) {
		var small, long []*tree.Entry
		r.layOut(func(t madeTree) { small, long = t.files("%d.bin", 6000, 30<<10), t.files("long%d.bin", 200, 10<<20) })
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(small), func(i, j int) { small[i], small[j] = small[j], small[i] })
		assert.Less(t, r.coldWaits(func() { r.readAll(0, small[:500]) }), 50)
		assert.Less(t, r.crossed(long), int64(500<<20))
	})
}

func TestALibraryNeedsNoModeToComeWhole(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5}, func(r rig) {
		var libraries []*tree.Entry
		r.layOut(func(t madeTree) { libraries = t.files("%d.so", 2, 200<<20) })
		r.makeCode(libraries)
		assert.LessOrEqual(t, r.coldWaits(func() { r.load(libraries[0]) }), 2, "the pages around the first jump come with it")
		assert.EqualValues(t, 200<<20, r.crossed(libraries))
	})
}

func TestAFileComesWholeAtItsFirstJumpIfTheLastWasReadAllOver(t *testing.T) {
	const size, fault = 300 << 20, 128 << 10
	withRig(t, Scenario{Workers: 1, Files: 1e5}, func(r rig) {
		touch := func(number, faults int) int64 {
			file := ownFile(0, number, size)
			r.read(0, file, 0, fault)
			for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(size / fault)[:faults] {
				r.read(0, file, int64(i)*fault, int64(i+1)*fault)
			}
			return r.crossed([]*tree.Entry{file})
		}
		assert.EqualValues(t, size, touch(0, 60))
		assert.EqualValues(t, size, touch(1, 1))
		assert.Less(t, touch(2, 1), int64(size/20), "that guess was wrong")
	})
}

func TestAProgramThatIsBeingLoadedGetsItsEnvironmentSooner(t *testing.T) {
	for _, isCode := range []bool{false, true} {
		withRig(t, Scenario{Workers: 1, Files: 1e5}, func(r rig) {
			var program []*tree.Entry
			var packages [][]*tree.Entry
			r.layOut(func(t madeTree) {
				program = t.files("bin/python%d", 1, 2<<20)
				for i := range 10 {
					packages = append(packages, t.files(fmt.Sprint("lib/package", i, "/%d.pyc"), 100, 800<<10))
				}
			})
			if isCode {
				r.makeCode(program)
			}
			r.readAll(0, program)
			for _, modules := range packages[:4] {
				r.readAll(0, modules[:1])
			}
			assert.Equal(t, isCode, r.crossed(slices.Concat(packages[4:]...)) > 0)
		})
	}
}
