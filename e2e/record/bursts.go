package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// The program is many small files that compress well, which every job of a burst opens in one order.
const (
	programDir = "program"
	modules    = 240
	// privateDir has some of them, and only ada may enter it.
	privateDir = programDir + "/p5"
	// optional ends a name that is looked for beside a module, and is there in some snapshots.
	optional = ".so"
	// table is large enough to be read in parts of blocks.
	table     = programDir + "/table"
	tableSize = 20 << 20

	burstGap = 15 * time.Second
	denied   = "permission denied"
)

func module(i int) string { return fmt.Sprintf("%s/p%d/m%d", programDir, i/20, i) }

func (t *tree) install() {
	for i := range modules {
		t.writeText(module(i))
	}
	private := filepath.Join(t.live, privateDir)
	must(errors.Join(os.Chown(private, ada, ada), os.Chmod(private, 0o744)))
	t.write(filepath.Join(t.live, table), os.O_CREATE, 0, tableSize)
}

func (t *tree) writeText(name string) {
	var text []byte
	for range t.rng.IntN(pick(t.rng, []int{30, 300, 300, 3000})) {
		text = fmt.Appendln(text, "import module", t.rng.IntN(1000))
	}
	path := filepath.Join(t.live, name)
	must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, text, 0o644)))
}

// update makes the reading lists, and what workers have cached, out of date.
func (t *tree) update() {
	for range pick(t.rng, []int{0, 1, 1, 3, 3, 10, 10, modules}) {
		t.writeText(module(t.rng.IntN(modules)))
	}
	if name := module(4*t.rng.IntN(modules/4)) + optional; os.Remove(filepath.Join(t.live, name)) != nil {
		t.writeText(name)
	}
	if t.rng.IntN(8) == 0 {
		t.write(filepath.Join(t.live, table), 0, t.rng.Int64N(tableSize-1<<20), 1<<20)
	}
}

// loadProgram finds its files by name, as an interpreter does.
func loadProgram(root, way string, say func(event) event) {
	say(list(root, "."))
	for i := range modules {
		path := module(i)
		if i%4 == 0 && say(lookUp(root, path+optional)).Entries[filepath.Base(path)+optional] != "" {
			path += optional
		}
		say(read(root, path, 0, wholeFile, way))
	}
}

func lookUp(root, path string) event {
	e := event{Kind: "list", Start: now(), Path: filepath.Dir(path), Name: filepath.Base(path)}
	attributes, err := describe(filepath.Join(root, path))
	if e.Entries = map[string]string{e.Name: attributes}; errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return e.ended(err)
}

func (s *site) keepBursting(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, burstGap/2+upTo(rng, burstGap.Seconds()/2)) {
		var jobs sync.WaitGroup
		for range s.crowd {
			v := s.someView(rng, nil)
			v.task, v.uid, v.flags = task{Load: true, Browse: rng.IntN(5) == 0, Way: v.Way, Life: v.Life}, pick(rng, []int{ada, ada, bob}), []string{"--look-ahead"}
			jobs.Go(func() { s.open(v) })
		}
		jobs.Wait()
	}
}

// keepTraining has all workers read the table at random, under one name after another.
func (s *site) keepTraining(ctx context.Context, rng *rand.Rand) {
	for n := 0; sleep(ctx, upTo(rng, 5)); n++ {
		l := &lease{id: fmt.Sprint(s.name, "-training", n), name: fmt.Sprint("training", n), anchor: func() {}}
		s.change(rng, "pin", l, "pin", "--json", l.name)
		var jobs sync.WaitGroup
		for _, w := range s.workers {
			v := view{task: task{Calls: 1, Pause: upTo(rng, 0.06) + 20*time.Millisecond, Way: pick(rng, []string{"direct", "direct", "pages", "mapped"})}, worker: w, uid: ada, lease: l}
			for range 200 {
				v.Pieces = append(v.Pieces, event{Path: table, First: rng.IntN(tableSize / chunk), Count: 1})
			}
			jobs.Go(func() { s.open(v) })
		}
		jobs.Wait()
		s.end(rng, l)
	}
}

// checkDenial reports whether a call was rightly denied. Another user's loader or list must not open the way.
func (j *judge) checkDenial(e, v event, path string) bool {
	if !v.Guest || !strings.HasPrefix(path+"/", privateDir+"/") {
		return false
	} else if e.Err == "" || e.Sums != nil {
		j.fail("users-apart", e, "a guest's %s of %s was answered", e.Kind, path)
	} else if strings.HasSuffix(e.Err, denied) {
		j.counts["calls rightly denied"]++
		return true
	}
	return false
}
