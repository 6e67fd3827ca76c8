package view

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// maxRoutePages is how far into a long directory a name is looked for.
	maxRoutePages = 8
	// namesInterval is the least time between two questions about a live list that doesn't grow.
	namesInterval = 25 * time.Millisecond
	// namesTries bounds the questions that may fail in a row.
	namesTries = 5
)

// mapRoute fetches the names of a list from a place on, and yields its stops, a segment or several short ones at a time.
func (u *guiding) mapRoute(ctx context.Context, place prefetch.Place, yield func([]stop) bool) {
	v := u.view
	m := u.newMapper()
	for request := (&pb.FollowRequest{List: place.List, Home: place.Home, From: place.Cursor, Names: true}); ; {
		reply := m.askNames(ctx, request)
		if reply == nil || len(reply.Names) != len(reply.Lengths) {
			return
		}
		at := reply.From
		var changed []block.ID
		var short []stop
		for i, length := range reply.Lengths {
			steps, err := list.UnpackSteps(reply.Names[i], int(min(max(length, 0), list.SegmentBlocks)))
			segment := list.Segment{Feed: list.Feed{List: place.List}, From: at, To: at + int64(len(steps))}
			stops := m.stopsOf(segment, steps, request.From)
			for _, s := range stops {
				if s.id.Stub.Version.Number > reply.Newest && !v.host.hasLocal(s.id) {
					changed = append(changed, s.id) // Its pack has the old contents.
				}
			}
			at, stops = segment.To, append(short, stops...)
			if short = nil; err == nil && i+1 < len(reply.Lengths) && !fillsLeg(stops) {
				short = stops
			} else if err != nil || !yield(stops) {
				return
			}
		}
		if len(changed) > 0 {
			v.background.Go(func() { u.fills.bring(changed) })
		}
		if !reply.More && (!reply.Live || at <= request.From && !monitor.Sleep(ctx, namesInterval)) {
			return
		}
		request.From, request.Reading = max(at, request.From), reply.Reading
	}
}

// askNames returns nil if the list is gone, or no catalog node answers.
func (m mapper) askNames(ctx context.Context, request *pb.FollowRequest) *pb.FollowReply {
	s := m.view.host.site
	for tries := 1; ; tries++ {
		call, cancel := site.WithTimeout(ctx, listTimeout, s.Stretch)
		reply, err := s.Lists().Follow(call, request)
		cancel()
		if err == nil || status.Code(err) == codes.NotFound || tries == namesTries || !monitor.Sleep(ctx, loaderRest) {
			return reply
		}
	}
}

// mapper finds a list's names in a view. That brings the pages which the loader's lookups need.
// The names may be another snapshot's, another user's or nonsense, so it takes only those that the view's user could have found.
// The view's counters would tell them the sizes of others.
type mapper struct {
	view *View
	dirs map[string]tree.Ino // by their paths in the view; zero for what is no directory

	listable map[tree.Ino]bool // by the user
	entered  *entered

	moved  map[string]string // directories' paths in the view, by those on the list
	sought map[string]bool   // the list's directories that seekMove has asked for
}

func (u *guiding) newMapper() mapper {
	v := u.view
	listable := map[tree.Ino]bool{v.root.Ino: v.mayGuess(&v.root.Attr)}
	return mapper{view: v, listable: listable, entered: &u.entered, dirs: map[string]tree.Ino{".": v.root.Ino}, moved: map[string]string{}, sought: map[string]bool{}}
}

// stopsOf returns those of a segment from a position on. Its calls are the view's own, so no job counts as waiting for them.
func (m mapper) stopsOf(segment list.Segment, steps []list.Step, from int64) []stop {
	stops := make([]stop, 0, len(steps))
	for i, step := range steps {
		if at := segment.From + int64(i); at >= from {
			m.seekMove(m.view.ctx, segment, at, step)
			stops = append(stops, m.stopOf(m.view.ctx, at, step))
		}
	}
	return stops
}

func (m mapper) stopOf(ctx context.Context, at int64, step list.Step) stop {
	s := stop{at: at}
	for _, look := range step.Looks {
		if path, within := m.within(look.Path); !within {
			continue
		} else if look.Listed { // A loader would have to open it, but the job then finds the page here.
			m.page(ctx, m.dir(ctx, path), "")
		} else if _, known := m.find(ctx, path); known {
			s.looks = append(s.looks, path)
		}
	}
	if path, within := m.within(step.Path); within && step.Path != "" {
		e, _ := m.find(ctx, path)
		hasBlock := e.IsRegular() && e.Holes == "" && !e.IsCovered() && step.Block < block.Count(e.Size)
		if hasBlock && m.listable[e.Parent] && m.view.rights.May(&e.Attr, access.Read) {
			s.path, s.id = path, block.ID{Stub: e.Stub(), Index: step.Block}
		}
	}
	return s
}

// within returns the path that the view now has for one on the list.
func (m mapper) within(path string) (string, bool) {
	path, within := m.inView(path)
	return m.current(path), within
}

// inView returns the path in the view of one in the tree.
func (m mapper) inView(path string) (string, bool) {
	if m.view.several {
		return path, m.view.pin.Subtrees().Contain(path)
	}
	switch top := string(m.view.pin.Subtree); top {
	case path:
		return ".", true
	case "":
		return path, true
	default:
		return strings.CutPrefix(path, top+"/")
	}
}

// find returns the entry at a path, which is zero if it is known not to exist.
func (m mapper) find(ctx context.Context, path string) (e tree.Entry, known bool) {
	above, name := ".", path
	if slash := strings.LastIndexByte(path, '/'); slash >= 0 {
		above, name = path[:slash], path[slash+1:]
	}
	if name == "" || name == "." || name == ".." {
		return e, false
	}
	p := m.page(ctx, m.dir(ctx, above), name)
	if p == nil {
		return e, false
	}
	if i, found := p.Find(name); found {
		e.Link = tree.Link{Parent: p.Dir, Name: name}
		p.Attr(i, &e.Attr)
	}
	return e, true
}

func (m mapper) dir(ctx context.Context, path string) tree.Ino {
	dir, known := m.dirs[path]
	if !known {
		e, _ := m.find(ctx, path)
		findable := m.listable[e.Parent] || m.entered.has(e.Ino)
		if e.IsDir() && findable && m.view.rights.May(&e.Attr, access.Search) {
			m.view.walk.saw(&e)
			dir, m.listable[e.Ino] = e.Ino, m.view.mayGuess(&e.Attr)
		}
		m.dirs[path] = dir
	}
	return dir
}

// page returns that of a directory in which a name belongs, or nil.
func (m mapper) page(ctx context.Context, dir tree.Ino, name string) *tree.Page {
	for start, pages := (tree.PageStart{Dir: dir}), 0; dir != 0 && pages < maxRoutePages; pages++ {
		p, err := m.view.page(ctx, start, tree.WithAttrs, false)
		if err != nil {
			break
		} else if !p.More || name <= p.Next().After {
			return p
		}
		start = p.Next()
	}
	return nil
}
