package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// twins is how many files in each top directory have the same, or nearly the same, contents as others.
const twins = 4

// keptFiles is what the rule of `keep` matches.
const keptFiles = "c/*.twin"

func twin(top string, i int) string { return fmt.Sprintf("%s/%d.twin", top, i) }

// writeTwins replaces each twin with a chance of one in that many. It gets one of three contents, at times with one other byte.
func (t *tree) writeTwins(oneIn int, family byte) {
	for i := range twins * len(tops) {
		if t.rng.IntN(oneIn) > 0 {
			continue
		}
		kind := t.rng.IntN(3)
		data := make([]byte, []int{20_000, 300_000, 1_300_000}[kind])
		_, _ = rand.NewChaCha8([32]byte{byte(kind), family}).Read(data) // It never fails.
		if t.rng.IntN(3) == 0 {
			data[t.rng.IntN(len(data))]++
		}
		path, stamp := filepath.Join(t.live, twin(tops[i/twins], i%twins)), time.Unix(1e9, 0)
		must(errors.Join(os.RemoveAll(path), os.WriteFile(path, data, 0o644), os.Chtimes(path, stamp, stamp)))
	}
}

func (s *site) makeRule() error { return s.workers[0].ask(time.Minute, ada, nil, "keep", keptFiles) }

// awaitRules publishes files that no job has read, waits until `keep` calls them hydrated, and tries to evict them.
func (r *run) awaitRules() {
	r.tree.writeTwins(1, 255)
	for range 4 { // `healthy` lets a site lag by three.
		r.tree.publish()
	}
	r.step("recovers", "the last snapshot is applied", 2*time.Minute, r.healthy)
	for _, s := range r.sites {
		if s.lostVoters.Load() {
			r.step("kept-stays", "the rule is made again", time.Minute, s.makeRule)
		}
		r.step("kept-stays", s.name+" has kept its rule's files", 0, func() error {
			var report struct{ Rules []struct{ State string } }
			err := s.workers[0].ask(2*time.Minute, ada, &report, "keep", "--list", "--wait", "--json")
			if err == nil && (len(report.Rules) != 1 || report.Rules[0].State != "kept") {
				err = fmt.Errorf("the rules are %v", report.Rules)
			}
			return err
		})
		s.rec.add(event{Kind: "try", Name: "evict"}.ended(s.nodes[0].ask(time.Minute, 0, nil, "evict", keptFiles)))
	}
}

// readKept needs the source to be down.
func (s *site) readKept(w *machine) {
	v := view{task: task{Browse: true, Way: "direct"}, worker: w, uid: ada, check: "kept-stays", timeout: longestStall * time.Second}
	for i := range twins {
		v.Pieces = append(v.Pieces, event{Path: twin("c", i), Count: wholeFile})
	}
	s.open(v)
}

// keepWriting runs writable jobs. Half keep their writes in a directory, which it then reads.
func (s *site) keepWriting(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, upTo(rng, 3)) {
		v := view{task: task{Seed: rng.Uint64(), Write: time.Millisecond + upTo(rng, 12)}, worker: pick(rng, s.workers), flags: []string{"--writable"}}
		if rng.IntN(2) == 0 {
			s.open(v)
			continue
		}
		dir := s.mountPoint(views.Add(1))
		v.flags[0] += "=" + dir
		s.open(v)
		e := event{Kind: "saved", Name: fmt.Sprint(v.Seed), Path: twin(tops[v.Seed%3], 0), Start: now()}
		data, err := os.ReadFile(filepath.Join(dir, e.Path))
		e.Sums = []uint32{sum(data)}
		s.rec.add(e.ended(err))
	}
}

// writeOver copies a file into the job's layer, changes it, removes another, and looks at both again later.
// The usual checks see whether the copy is right, and whether another job gets any of this.
func writeOver(t task, say func(event) event) {
	say(list(t.Root, "."))
	top := tops[t.Seed%3]
	path, removed := filepath.Join(t.Root, twin(top, 0)), filepath.Join(t.Root, top, generationLink)
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() || info.Size() > 8<<20 {
		return
	}
	e := event{Kind: "read", Start: now(), Path: twin(top, 0)}
	f, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
	if say(e.ended(err)); err != nil {
		return
	}
	say(read(t.Root, e.Path, 0, wholeFile, "pages"))
	want, before := os.ReadFile(path)
	want = fmt.Append(want, t.Seed)
	e.Kind, e.Name, e.Sums = "wrote", fmt.Sprint(t.Seed), []uint32{sum(want)}
	_, err = fmt.Fprint(f, t.Seed)
	err = errors.Join(before, err, f.Close(), os.Remove(removed))
	time.Sleep(t.Write)
	got, after := os.ReadFile(path)
	if _, missing := os.Lstat(removed); !bytes.Equal(got, want) || !errors.Is(missing, fs.ErrNotExist) {
		err = errors.Join(err, after, errors.New("a write or a removal was undone"))
	}
	say(e.ended(err))
}

// keepCopying makes a pin like an older one of one or two subtrees, and reads through it after that has ended.
func (s *site) keepCopying(ctx context.Context, rng *rand.Rand) {
	for n := 0; ctx.Err() == nil; n++ {
		old := &lease{id: fmt.Sprint(s.name, "-model", n), name: fmt.Sprint("model", n), subtree: pick(rng, tops), anchor: func() {}}
		args := []string{"pin", "--json", old.name, "--for", "1h", "--subtree", old.subtree}
		if second := pick(rng, tops); second != old.subtree {
			old.subtree, old.subtrees, args = "", []string{old.subtree, second}, append(args, "--subtree", second)
		}
		l := &lease{id: fmt.Sprint(s.name, "-copy", n), name: fmt.Sprint("copy", n), subtree: old.subtree, subtrees: old.subtrees, anchor: func() {}, like: old.id}
		s.change(rng, "pin", old, args...)
		sleep(ctx, upTo(rng, 30))
		s.change(rng, "pin", l, "pin", "--json", l.name, "--like", old.name)
		s.end(rng, old)
		sleep(ctx, upTo(rng, 30))
		s.open(view{task: task{Whole: true}, worker: pick(rng, s.workers), uid: ada, lease: l})
		s.end(rng, l)
	}
}

func (j *judge) checkExtras() {
	for _, e := range j.kinds["wrote"] {
		if j.counts["checked layers"]++; e.Err != "" {
			j.fail("writes-stay", e, "%s:", e.Path)
		}
		for _, saved := range j.kinds["saved"] {
			if saved.Name != e.Name {
				continue
			}
			if j.counts["saved layers"]++; !slices.Equal(saved.Sums, e.Sums) {
				j.fail("writes-stay", e, "its directory lacks what it wrote to %s: %s", e.Path, saved.Err)
			}
		}
	}
	for _, e := range j.kinds["pin"] {
		if old := j.leases[e.Like]["pin"]; e.Like != "" {
			if j.counts["copied pins"]++; e.UUID != old.UUID || e.Number != old.Number || e.PinID == old.PinID {
				j.fail("one-tree-a-job", e, "%s has snapshot %d, and is like one of %d", e.Lease, e.Number, old.Number)
			}
		}
	}
	for _, e := range j.kinds["read"] {
		if j.views[e.View].Check == "kept-stays" {
			j.counts["reads of kept files"]++
		}
	}
}
