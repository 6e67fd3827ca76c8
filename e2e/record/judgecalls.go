package main

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
)

// findTruths knows a snapshot by its btrfs UUID, or else by the generation that its first view showed.
func (j *judge) findTruths() {
	byUUID, byGeneration := map[string]*event{}, map[int64]*event{}
	for i, t := range j.kinds["truth"] {
		if t.UUID != "" {
			byUUID[t.UUID] = &j.kinds["truth"][i]
		} else {
			byGeneration[t.Generation] = &j.kinds["truth"][i]
		}
	}
	for _, e := range j.kinds["list"] {
		if uuid := j.views[e.View].UUID; e.Entries[generationLink] != "" && byUUID[uuid] == nil {
			byUUID[uuid] = byGeneration[generationOf(e.Entries)]
		}
	}
	for uuid, truth := range byUUID {
		if truth != nil {
			j.since[uuid] = truth.End
		}
	}
	for id, v := range j.views {
		if j.truths[id] = byUUID[v.UUID]; j.truths[id] != nil && v.Subtrees != nil {
			j.counts["views of several subtrees"]++
			j.truths[id] = only(*j.truths[id], v.Subtrees)
		} else if j.truths[id] != nil && v.Hides != "" {
			j.truths[id] = except(*j.truths[id], v.Hides)
		}
	}
}

// only hides all at the top of a snapshot but those directories.
func only(truth event, subtrees []string) *event {
	top := map[string]string{}
	for _, name := range subtrees {
		top[name] = truth.Dirs["."][name]
	}
	truth.Dirs = maps.Clone(truth.Dirs)
	truth.Dirs["."] = top
	return &truth
}

// except takes a path out of its directory's listing.
func except(truth event, path string) *event {
	dir := filepath.Dir(path)
	truth.Dirs = maps.Clone(truth.Dirs)
	truth.Dirs[dir] = maps.Clone(truth.Dirs[dir])
	delete(truth.Dirs[dir], filepath.Base(path))
	return &truth
}

func (j *judge) checkCalls() {
	for _, e := range slices.Concat(j.kinds["list"], j.kinds["read"]) {
		v, truth := j.views[e.View], j.truths[e.View]
		path := filepath.Join(v.Subtree, e.Path)
		j.counts["longest call, s"] = max(j.counts["longest call, s"], int(e.End-e.Start)/1000)
		if j.checkStall(e); j.checkDenial(e, v, path) {
			continue
		} else if e.Err != "" {
			j.checkFailure(e, v)
		}
		if truth == nil {
			j.counts["unchecked calls"]++
			j.checkAgreement(e, v.UUID, path)
			continue
		}
		j.counts["checked calls"]++
		if want, ok := asked(truth, path, e); e.Kind == "list" && e.Err == "" && (!ok || !maps.Equal(want, e.Entries)) {
			j.fail("one-snapshot", e, "%s has %v in place of %v", path, without(e.Entries, want), without(want, e.Entries))
		}
		want, ok := truth.Files[path]
		count := e.Count
		if e.Err != "" {
			count = len(e.Sums)
		}
		if want = want[min(e.First, len(want)):min(e.First+count, len(want))]; e.Kind == "read" && (!ok || !slices.Equal(want, e.Sums)) {
			j.fail("right-bytes", e, "%s from chunk %d has %x in place of %x", path, e.First, e.Sums, want)
		}
	}
	if j.counts["checked calls"] < 100+10*j.counts["unchecked calls"] || len(j.kinds["end"]) == 0 {
		j.fail("enough-load", event{}, "too few calls were checked, or the run didn't end")
	}
}

// asked returns what a listing should have. One with a name is a lookup of that alone.
func asked(truth *event, dir string, e event) (map[string]string, bool) {
	entries, ok := truth.Dirs[dir]
	if e.Kind == "list" && e.Name != "" {
		entries = map[string]string{e.Name: entries[e.Name]}
	}
	return entries, ok
}

func without(these, those map[string]string) map[string]string {
	these = maps.Clone(these)
	maps.DeleteFunc(these, func(name, value string) bool { return those[name] == value })
	return these
}

// checkAgreement judges a call whose snapshot went before its truth was read: all answers about it must at least agree.
func (j *judge) checkAgreement(e event, uuid, path string) {
	agree := func(check string, at int, answer any) {
		key, text := fmt.Sprint(check, uuid, path, " ", at), fmt.Sprint(answer)
		if j.first[key] = cmp.Or(j.first[key], text); j.first[key] != text {
			j.fail(check, e, "%s has %s, and had %s", path, text, j.first[key])
		}
	}
	if e.Kind == "list" && e.Err == "" {
		if path == "." && e.Name == "" { // A view of several subtrees shows only those.
			path += fmt.Sprint(slices.Sorted(slices.Values(j.views[e.View].Subtrees)))
		}
		if path += "/" + e.Name; j.views[e.View].Hides == wideDir { // Other places aren't in the snapshot.
			path += wideDir
		}
		agree("one-snapshot", 0, e.Entries)
	}
	for i, sum := range e.Sums {
		agree("right-bytes", e.First+i, sum)
	}
}

// checkInodes finds two paths that are one file in a view and two at the source, or the reverse.
func (j *judge) checkInodes() {
	for _, e := range j.kinds["inodes"] {
		truth, shown, meant := j.truths[e.View], map[string]string{}, map[string]string{}
		if truth == nil {
			continue
		}
		j.counts["checked walks"]++
		for path, got := range e.Inodes {
			want := truth.Inodes[filepath.Join(j.views[e.View].Subtree, path)]
			if shown[want], meant[got] = cmp.Or(shown[want], got), cmp.Or(meant[got], want); shown[want] != got || meant[got] != want {
				j.fail("one-snapshot", e, "%s is inode %s, which doesn't fit the other names", path, got)
			}
		}
	}
}
