package view

import (
	"path"
	"strings"

	"farsnap/internal/base/trial"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// prepare has a runner look up the names around the list's first files, while its front waits for the source.
func (v *View) prepare(r Runner) {
	defer r.Close()
	f := &v.follow
	f.Lock()
	place, _ := f.Place()
	f.Unlock()
	reply, err := v.host.site.Lists().Follow(v.ctx, &pb.FollowRequest{List: place.List, Home: place.Home, Names: true})
	if err != nil || len(reply.Names) != len(reply.Lengths) {
		return
	}
	m := mapper{view: v, dirs: map[string]tree.Ino{".": v.root.Ino}}
	var learnt habits
	top := ""
	for i, length := range reply.Lengths {
		steps, _ := list.UnpackSteps(reply.Names[i], int(min(max(length, 0), list.SegmentBlocks)))
		learnt.learn(steps)
		for _, step := range steps {
			if file, within := m.within(step.Path); within && step.Path != "" {
				if top == "" {
					top = path.Dir(file)
				}
				for top != "." && !strings.HasPrefix(file, top+"/") {
					top = path.Dir(top)
				}
			}
		}
	}
	dir := m.dir(v.ctx, top)
	if top == "" || dir == 0 {
		return
	}
	size, err := v.host.site.Catalog().Measure(v.ctx, &pb.MeasureRequest{Snapshot: pb.FromVersion(v.version), Dir: uint64(dir)})
	if err != nil || size.TooLarge {
		return
	}
	var listings, lookups errands
	listed := map[tree.Ino]bool{}
	usual := learnt.usual()
	for _, file := range v.filesOf(v.ctx, dir) {
		if !listed[file.name.Parent] {
			listed[file.name.Parent] = true
			listings = append(listings, list.Errand{Task: list.List, Path: path.Dir(file.path)})
		}
		for _, h := range usual {
			if tried, fits := h.apply(file.path); fits && trial.Habits == 1 {
				lookups = append(lookups, list.Errand{Task: list.LookUp, Path: tried})
			}
		}
	}
	for all := append(listings, lookups...); len(all) > 0; all = all[min(len(all), batchErrands):] {
		f.Lock()
		late := f.Behind() > 256 || f.Front()
		f.Unlock()
		if late || r.Send(v.ctx, all[:min(len(all), batchErrands)]) != nil {
			return
		}
	}
}
