package main

import (
	"cmp"
	"path/filepath"
	"slices"
)

// shownFile is a path of one snapshot, at one site.
type shownFile struct{ site, uuid, path string }

func (j *judge) fileOf(read event) shownFile {
	v := j.views[read.View]
	return shownFile{v.Site, v.UUID, filepath.Join(v.Subtree, read.Path)}
}

// isHydrated reports whether the stores must have all of a read's file at that moment, since jobs have had every chunk.
// A part won't do, as the kernel asks for the pages around a read together with it.
func (j *judge) isHydrated(read event, at moment) bool {
	file, truth, by := j.fileOf(read), j.truths[read.View], at.second*1000
	if truth == nil || isHuge(truth, file.path) || j.mayHaveDropped(at.site, by) {
		return false
	}
	had := make([]bool, len(truth.Files[file.path]))
	for _, e := range j.suppliesOf(file) {
		if e.End >= by {
			break
		} else if j.lostDiskAfter(e, at.site) {
			return false
		}
		for i := e.First; i < min(e.First+len(e.Sums), len(had)); i++ {
			had[i] = true
		}
	}
	return !slices.Contains(had, false)
}

// mayHaveDropped reports whether the stores may by then lack what jobs have had. A worker's cache can hide that for any time.
func (j *judge) mayHaveDropped(site string, by int64) bool {
	return len(j.kinds["tight"])+len(j.kinds["one-copy"]) > 0 || j.restored(site, 0, by) ||
		slices.ContainsFunc(j.kinds["try"], func(e event) bool { return e.Name == "evict" && cmp.Or(e.Start, e.End) <= by })
}

func (j *judge) suppliesOf(file shownFile) []event {
	if j.supplies == nil {
		j.supplies = map[shownFile][]event{}
		for _, e := range j.kinds["read"] {
			if len(e.Sums) > 0 && e.Name != "sparse" { // That way skips holes.
				j.supplies[j.fileOf(e)] = append(j.supplies[j.fileOf(e)], e)
			}
		}
		for _, reads := range j.supplies {
			slices.SortFunc(reads, func(a, b event) int { return cmp.Compare(a.End, b.End) })
		}
	}
	return j.supplies[file]
}
