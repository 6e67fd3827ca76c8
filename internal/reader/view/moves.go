package view

import (
	"context"
	"path"
	"strings"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// A rename keeps a file's blocks, so a list goes on serving a directory that has moved. Only its names are
// out of date, and the job would ask for each file there itself. So the mapper asks where one of them is now.

// maxSought bounds the missing directories that one route looks for. Each costs a few calls.
const maxSought = 512

// current returns a list's path as it is after the moves that are known.
func (m mapper) current(old string) string {
	for end := len(old); end > 0 && len(m.moved) > 0; end = strings.LastIndexByte(old[:end], '/') {
		if now, moved := m.moved[old[:end]]; moved {
			return now + old[end:]
		}
	}
	return old
}

// seekMove learns where the directory of a segment's step has gone, if the view lacks it.
func (m mapper) seekMove(ctx context.Context, segment list.Segment, at int64, step list.Step) {
	file, within := m.inView(step.Path)
	old := path.Dir(file)
	if !within || m.dir(ctx, m.current(old)) != 0 || m.sought[old] || len(m.sought) == maxSought {
		return
	}
	m.sought[old] = true
	now, found := m.dirOfBlock(ctx, segment, at)
	if !found {
		return
	}
	for now != "." && path.Base(old) == path.Base(now) && m.dir(ctx, m.current(path.Dir(old))) == 0 {
		old, now = path.Dir(old), path.Dir(now) // It has moved with its parent.
	}
	m.moved[old] = now
}

// dirOfBlock returns the path of a directory that has the file at a position of a list.
func (m mapper) dirOfBlock(ctx context.Context, segment list.Segment, at int64) (dir string, found bool) {
	v := m.view
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	reply, _ := v.host.site.Lists().Blocks(ctx, pb.FromSegment(segment)) // After an error there are none.
	ids, _ := block.UnpackIDs(reply.GetBlocks())
	if at-segment.From >= int64(len(ids)) {
		return "", false
	}
	stub := ids[at-segment.From].Stub
	e, err := v.StatInView(ctx, stub.Ino)
	if err != nil || e.Stub() != stub {
		return "", false
	}
	return v.pathOf(tree.Link{Parent: e.Parent}, map[tree.Ino]string{v.root.Ino: "."})
}
