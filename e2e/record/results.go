package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// place is a PATH of --results, and the first part of it that differs from the snapshot.
type place struct{ path, hides string }

// places has two at the top, which suit a layer, since that leaves their parent's attributes out of every listing.
var places = []place{{"out/deep/er", "out"}, {wideDir, wideDir}, {"a/out", "a/out"}, {"b/out/deep", "b/out"}}

// keepSharingResults has all workers' jobs write to one directory, and read what the others have written, between their calls to
// the snapshot. Half of the directories have a pin, on which jobs without results run too.
func (s *site) keepSharingResults(ctx context.Context, rng *rand.Rand) {
	for n := 0; ctx.Err() == nil; n++ {
		home := s.mountPoint(views.Add(1))
		must(os.Chown(home, ada, ada))
		var l *lease
		if n%2 == 0 {
			l = &lease{id: fmt.Sprint(s.name, "-results", n), name: fmt.Sprint("results", n)}
			s.change(rng, "pin", l, "pin", "--json", l.name)
			l.anchor = s.anchor(rng, l)
		}
		dir := home + "/results"
		for i := 0; i < 2 && sleep(ctx, upTo(rng, 2)); i++ {
			var jobs sync.WaitGroup
			for k, w := range s.workers {
				v, other := s.resultsView(rng, l, dir, n+i+k), s.someView(rng, l)
				v.worker, other.worker = w, w
				if jobs.Go(func() { s.open(v) }); l != nil {
					jobs.Go(func() { s.open(other) })
				}
			}
			jobs.Wait()
			s.rec.add(listResults(dir, dir))
		}
		if l != nil {
			s.end(rng, l)
		}
	}
}

// resultsView takes the kinds of job in turn, so that a short run has them all.
func (s *site) resultsView(rng *rand.Rand, l *lease, dir string, turn int) view {
	v, i := s.someView(rng, l), rng.IntN(len(places))
	v.mount, v.Whole, v.Pause = false, false, upTo(rng, 3)
	v.Results, v.Hides, v.ResultsDir = places[i].path, places[i].hides, dir
	v.flags = append(v.flags, "--results", v.Results+"="+dir)
	switch turn % 4 {
	case 0:
		if v.Writable = i < 2; v.Writable {
			v.flags = append(v.flags, "--writable")
		}
	case 1:
		v.Load, v.flags = s.crowd > 0, append(v.flags, "--look-ahead")
	case 2:
		v.inputs, v.Way = fmt.Sprint(filepath.Dir(dir), "/inputs", v.Seed), pick(rng, []string{"", "direct", "mapped"})
		for i := 0; i < 3 && s.crowd > 0; i++ { // Other jobs have these in the kernel's cache.
			v.strict, v.Pieces = true, append(v.Pieces, event{Path: module(rng.IntN(modules)), Count: wholeFile})
		}
	}
	return v
}

// shareResult saves a file as a checkpoint is saved, reads all that the directory has, and tries to write beside it.
func shareResult(t task, say func(event) event) {
	at, data := filepath.Join(t.Root, t.Results), fmt.Append(nil, t.Seed, " ", time.Now().UnixNano())
	e := event{Kind: "result", Start: now(), Path: t.ResultsDir, Name: resultName(data)}
	part := filepath.Join(at, "."+e.Name)
	err := errors.Join(os.WriteFile(part, data, 0o644), os.Rename(part, filepath.Join(at, e.Name)))
	if !t.Writable {
		if beside := os.WriteFile(at+"-beside", data, 0o644); !errors.Is(beside, syscall.EROFS) {
			err = errors.Join(err, errors.New("a write beside the results wasn't refused as read-only"), beside)
		}
	}
	say(e.ended(err))
	say(listResults(at, t.ResultsDir))
}

func resultName(data []byte) string { return fmt.Sprintf("%d-%08x", len(data), sum(data)) }

// listResults gives for each finished file the name that its contents should have. Only its owner may enter the directory.
func listResults(at, dir string) event {
	e := event{Kind: "results", Start: now(), Path: dir, Entries: map[string]string{}}
	files, err := os.ReadDir(at)
	if at == dir && errors.Is(err, os.ErrNotExist) { // No job has started.
		return e.ended(nil)
	}
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), ".") {
			data, unread := os.ReadFile(filepath.Join(at, file.Name()))
			e.Entries[file.Name()], err = resultName(data), errors.Join(err, unread)
		}
	}
	if attributes, _ := describe(at); err == nil && !strings.HasPrefix(attributes, fmt.Sprint("drwx------ ", ada, ":")) {
		err = fmt.Errorf("it is %q", attributes)
	}
	return e.ended(err)
}

// recordInputs records the list that --record has written.
func (s *site) recordInputs(view int64, file string) {
	e := event{Kind: "inputs", View: view, Start: now(), Entries: map[string]string{}}
	text, err := os.ReadFile(file)
	for path := range strings.FieldsSeq(string(text)) {
		e.Entries[strings.TrimPrefix(path, "/")] = "read"
	}
	s.rec.add(e.ended(err))
}

func (j *judge) checkResults() {
	written := map[string][]event{} // by directory
	for _, e := range j.kinds["result"] {
		if j.checkResultsCall(e) {
			j.counts["results written"]++
			written[e.Path] = append(written[e.Path], e)
		}
	}
	for _, e := range j.kinds["results"] {
		if !j.checkResultsCall(e) {
			continue
		}
		for name, contents := range e.Entries {
			if name != contents {
				j.fail("results-stay", e, "%s has the contents of %s", name, contents)
			}
		}
		for _, w := range written[e.Path] {
			if w.End < e.Start || w.End == e.Start && w.View == e.View {
				if j.counts["results seen again"]++; e.Entries[w.Name] == "" {
					j.fail("results-stay", e, "%s lacks %s, which view %d wrote", e.Path, w.Name, w.View)
				}
			}
		}
	}
}

// checkResultsCall reports whether a call succeeded. The way to the results leads through the view, so its timeout counts.
func (j *judge) checkResultsCall(e event) bool {
	j.checkStall(e)
	timeout := j.views[e.View].Timeout
	if e.Err != "" && (timeout == 0 || e.End-e.Start < timeout || !strings.HasSuffix(e.Err, "input/output error")) {
		j.fail("results-stay", e, "%s of %s:", e.Kind, e.Path)
	}
	return e.Err == ""
}

// checkInputs lets the list of --record have any one name of a hard-linked file, and the files whose reads failed or were cut short.
func (j *judge) checkInputs() {
	lists := map[int64]event{}
	for _, e := range j.kinds["inputs"] {
		lists[e.View] = e
	}
	for _, e := range j.kinds["read"] {
		list, listed := lists[e.View]
		truth := j.truths[e.View]
		if !listed || truth == nil || len(e.Sums) == 0 || !strings.Contains(truth.Dirs[filepath.Dir(e.Path)][filepath.Base(e.Path)]+" ", " links=1 ") {
			continue
		}
		if j.counts["recorded inputs"]++; list.Entries[e.Path] == "" {
			j.fail("true-inputs", e, "the list of --record lacks %s: %s", e.Path, list.Err)
		}
	}
}
