package sim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// These tests count the round trips and bytes of jobs that aren't shaped like the burst.

// files adds n files, whose names the format makes of their numbers.
func (t madeTree) files(format string, n int, size int64) (files []*tree.Entry) {
	for i := range n {
		files = append(files, t.file(fmt.Sprintf(format, i), size))
	}
	return files
}

// environment adds 4,000 modules of 40 packages, and returns 200 of them in no order.
func (t madeTree) environment(dir string) (modules []*tree.Entry) {
	for i := range 40 {
		modules = append(modules, t.files(fmt.Sprint(dir, "/package", i, "/%d.pyc"), 100, 50<<10)...)
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(modules), func(i, j int) { modules[i], modules[j] = modules[j], modules[i] })
	return modules[:200]
}

// crossed returns how much of the files has been asked of the source, before compression.
func (r rig) crossed(files []*tree.Entry) (bytes int64) {
	r.settled(0)
	r.wan.mu.Lock()
	defer r.wan.mu.Unlock()
	for _, file := range files {
		for id := range block.Data(file.Stub(), "") {
			if r.wan.blocks[id] != nil {
				bytes += int64(id.Len())
			}
		}
	}
	return bytes
}

func (r rig) coldWaits(during func()) int {
	before := r.workers[0].view.Stats().ColdWaits
	during()
	return int(r.workers[0].view.Stats().ColdWaits - before)
}

func TestShuffledRecordsOfAFileBeyondTheBudgetStopWaiting(t *testing.T) {
	const record = 100 << 10
	for _, size := range []int64{640 << 20, 5 << 30} {
		withRig(t, Scenario{Workers: 1, Files: 1e5, NoLookAhead: true, LinkMBps: 1000}, func(r rig) {
			records := rand.New(rand.NewPCG(1, 2)).Perm(int(size / record))[:size/record/8]
			waits := r.coldWaits(func() {
				for _, i := range records {
					r.read(0, ownFile(0, 0, size), int64(i)*record, int64(i+1)*record)
				}
			})
			assert.Less(t, waits, len(records)/4)
		})
	}
}

func TestAScanOfHeadersMovesLittleElse(t *testing.T) {
	for _, s := range []Scenario{{Workers: 1, Files: 1e5}, {Workers: 1, Files: 1e5, NoLookAhead: true}} {
		for _, size := range []int64{3 << 20, 16 << 20, 1 << 30} {
			withRig(t, s, func(r rig) {
				for i := range 60 {
					r.read(0, ownFile(0, i, size), 0, 1<<10)
				}
				_, link := r.settled(0)
				assert.Less(t, link, int64(60*block.Size+16<<20))

				r.read(0, ownFile(0, 100, size), 0, min(size, readyBytes))
				assert.Equal(t, 1, r.coldWaits(func() { r.read(0, ownFile(0, 101, size), 0, min(size, readyBytes)) }), "files are read on again")
			})
		}
	}
}

func TestLookAheadTakesLongFilesOnceSomeHaveBeenReadThrough(t *testing.T) {
	for _, size := range []int64{4200 << 10, 12 << 20} {
		withRig(t, Scenario{Workers: 1, Files: 1e5}, func(r rig) {
			var clips, labels []*tree.Entry
			r.layOut(func(t madeTree) {
				clips, labels = t.files("clips/%03d.mp4", 100, size), t.files("clips/%03d.txt", 100, 1<<10)
			})
			assert.Less(t, r.coldWaits(func() { r.readAll(0, clips) }), len(clips)/3)
			assert.Zero(t, r.crossed(labels))
		})
	}
}

func TestLookAheadTakesArchivesThatAreReadFromTheirIndex(t *testing.T) {
	const size, index = 5 << 20, 1 << 10
	withRig(t, Scenario{Workers: 1, Files: 1e5}, func(r rig) {
		var archives []*tree.Entry
		r.layOut(func(t madeTree) { archives = t.files("samples/%03d.npz", 60, size) })
		for _, file := range archives[:10] {
			r.read(0, file, size-index, size)
			r.read(0, file, 0, size-index)
		}
		assert.EqualValues(t, 60*size, r.crossed(archives))
	})
}

func TestLookAheadLeavesWhatLiesBesideAnEnvironment(t *testing.T) {
	for _, workers := range []int{1, 10} {
		withRig(t, Scenario{Workers: workers, Files: 1e5}, func(r rig) {
			var modules, scripts, beside []*tree.Entry
			r.layOut(func(t madeTree) {
				modules, scripts = t.environment("env"), t.files("%d.py", 10, 1<<10)
				beside = append(t.files("shard%d.tar", 8, 30<<20), t.files("sets/tables/%d.parquet", 50, 3<<20)...)
				t.file("sets/tables/download.py", 1<<10)
				for class := range 20 {
					beside = append(beside, t.files(fmt.Sprint("sets/images/", class, "/%d.jpg"), 50, 100<<10)...)
				}
			})
			r.together(func(worker int) { r.readAll(worker, append(scripts[:10:10], modules...)) })
			assert.Zero(t, r.crossed(beside))
			assert.Less(t, r.workers[0].view.Stats().ColdWaits, int64(30))
		})
	}
}

func TestOneFileBesideAnEnvironmentDoesNotBringTheOthers(t *testing.T) {
	withRig(t, Scenario{Workers: 10, Files: 1e5}, func(r rig) {
		var read, other []*tree.Entry
		r.layOut(func(t madeTree) {
			read, other = append(t.environment("mine"), t.file("train.py", 1<<10)), t.environment("theirs")
		})
		r.together(func(worker int) { r.readAll(worker, read) })
		assert.Zero(t, r.crossed(other))
	})
}

func (r rig) together(work func(worker int)) {
	var workers sync.WaitGroup
	for i := range r.workers {
		workers.Go(func() { work(i) })
	}
	workers.Wait()
}

func TestLookAheadTakesALargeLibraryWholeButNotATable(t *testing.T) {
	const size, fault = 400 << 20, 128 << 10
	withRig(t, Scenario{Workers: 1, Files: 1e5}, func(r rig) {
		var library, program, table *tree.Entry
		r.layOut(func(t madeTree) {
			library, program, table = t.file("a.so", size), t.file("b.so", size), t.file("c.parquet", size)
		})
		program.Mode |= 0o111
		table.Mode |= 0o111
		assert.Less(t, r.coldWaits(func() {
			for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(size / fault)[:200] {
				r.read(0, library, int64(i)*fault, int64(i+1)*fault)
			}
		}), 20)

		r.read(0, program, 0, 1<<10)
		r.read(0, program, size/2, size/2+fault)
		assert.EqualValues(t, size, r.crossed([]*tree.Entry{program}), "a loader's second read is enough")

		r.read(0, table, size-fault, size)
		for at := int64(1 << 20); at < size; at += size / 40 {
			r.read(0, table, at, at+fault)
		}
		assert.Less(t, r.crossed([]*tree.Entry{table}), int64(size/20))
	})
}

func TestReadAheadLearnsWhereAJobLeavesItsFiles(t *testing.T) {
	const files, part, size = 24, 5 << 20, 40 << 20
	withRig(t, Scenario{Workers: 1, Files: 1e5, NoLookAhead: true}, func(r rig) {
		for i := range files {
			r.read(0, ownFile(0, i, size), 0, part)
		}
		sampled, link := r.settled(0)
		assert.Less(t, link, int64(files*(part+1<<20)+40<<20))
		for i := range files {
			r.read(0, ownFile(0, files+i, size), 0, size)
		}
		whole, _ := r.settled(0)
		assert.Less(t, whole.StoreWaits-sampled.StoreWaits, int64(2*files), "and forgets that at the first that is read on")
	})
}
