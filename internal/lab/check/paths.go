package check

// The ways by which bytes reach a reader. A run that never used one says nothing about it.
const (
	byStream   = "streams"
	byList     = "reading lists"
	byFileFeed = "a popular file's feed"
	byWorkers  = "other workers"
)

// pathOf names a way together with the kind of view that it served.
func pathOf(way string, v *viewEntry) string {
	if v.Mount {
		way += ", to mounts"
	} else {
		way += ", to the library"
	}
	if v.LookAhead {
		way += " with look-ahead"
	}
	return way
}

func (r *recorder) used(v *viewEntry, way string, bytes int64) {
	if bytes > 0 {
		r.note(event{Kind: pathUsed, Who: v.Client, What: pathOf(way, v), Number: uint64(bytes)})
	}
}

// plannedPaths returns those that the run must use.
func (r *rig) plannedPaths() (paths []string) {
	if !r.hasCrowds {
		return nil
	}
	views := []*viewEntry{{}, {LookAhead: true}}
	if r.leftOut[mounts] == "" {
		paths, views = append(paths, byWorkers), append(views, &viewEntry{Mount: true}, &viewEntry{Mount: true, LookAhead: true})
	}
	for _, v := range views {
		paths = append(paths, pathOf(byStream, v), pathOf(byList, v), pathOf(byFileFeed, v))
	}
	return paths
}
