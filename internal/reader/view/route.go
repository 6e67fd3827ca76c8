package view

import (
	"context"
	"strings"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
)

const (
	// legsAhead is how many segments of a list are looked up before the runner comes to them.
	legsAhead = 256
	// batchErrands are sent at once, or fewer before a wait.
	batchErrands = 128
	// maxRoutePages is how far into a long directory a name is looked for.
	maxRoutePages = 8
	// A listed entry costs the kernel about a twentieth of a lookup, and a job reads several files in most of its directories.
	shortDirEntries = 64
	// windowInterval is how often a route looks at a window that the job's own reads move.
	windowInterval = 25 * time.Millisecond
)

// stop is a step of a list, as it is in this view. Its names may be another snapshot's, or nonsense.
type stop struct {
	at       int64 // on the list
	looks    errands
	path     string // empty unless that names a file with such a block
	name     tree.Link
	id       block.ID
	shortDir bool
}

// isShort reports whether a page is all of a directory that a runner should list before it reads there.
func isShort(p *tree.Page) bool {
	return p != nil && p.After == "" && !p.More && p.Len() <= shortDirEntries
}

// followLists sends the runner along each list that the view follows, until one of them has ended.
func (g *given) followLists(ctx context.Context) {
	f := g.follow
	var place prefetch.Place
	for f.Await(ctx, func() (follows bool) { place, follows = f.Place(); return follows }) && g.followOne(ctx, place) == nil {
		f.AwaitFor(ctx, runnerRest, func() bool { return f.Standing(place, 0) == prefetch.Left }) // A list may grow again.
	}
}

func (g *given) followOne(ctx context.Context, place prefetch.Place) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	legs := make(chan []stop, legsAhead)
	g.view.background.Go(func() {
		defer close(legs)
		g.mapRoute(ctx, place, legs)
	})
	g.mu.Lock()
	g.route = nil
	g.mu.Unlock()
	for leg := range legs {
		if left, err := g.sendLeg(ctx, place, leg); left || err != nil {
			return err
		}
	}
	return nil
}

// sendLeg sends the errands of each stop once that is in the view's window, and its block has come or won't.
func (g *given) sendLeg(ctx context.Context, place prefetch.Place, leg []stop) (left bool, err error) {
	f, host := g.follow, g.view.host
	var batch errands
	for _, s := range leg {
		var standing prefetch.Standing
		ready := func() bool {
			standing = f.Standing(place, s.at)
			return standing > prefetch.Coming || standing == prefetch.Coming && (s.path == "" || host.hasLocal(s.id))
		}
		f.Lock()
		now := ready()
		f.Unlock()
		if !now || len(batch) >= batchErrands {
			err = g.send(ctx, &batch)
		}
		for ; !now && err == nil; err = ctx.Err() {
			now = f.AwaitFor(ctx, windowInterval, ready)
		}
		if err != nil || standing == prefetch.Left {
			return true, err
		} else if standing == prefetch.Passed {
			continue
		}
		if batch = append(batch, s.looks...); s.path != "" && host.hasLocal(s.id) {
			g.give(&batch, s, nil, true)
		}
	}
	return false, g.send(ctx, &batch)
}

// mapRoute fetches the names of a list from a place on, and sends the stops of each segment.
func (u *guiding) mapRoute(ctx context.Context, place prefetch.Place, legs chan<- []stop) {
	v := u.view
	m := u.newMapper()
	for request := (&pb.FollowRequest{List: place.List, Home: place.Home, From: place.Cursor, Names: true}); ; {
		call, cancel := context.WithTimeout(ctx, listTimeout)
		reply, err := v.host.site.Lists().Follow(call, request)
		cancel()
		segments, whole := stepsOf(reply, u.runnersAuthor())
		if err != nil || !whole {
			return
		}
		at := reply.From
		var mapped [][]stop
		for _, steps := range segments {
			var leg []stop
			segment := list.Segment{Feed: list.Feed{List: place.List}, From: at, To: at + int64(len(steps))}
			for _, step := range steps {
				if at >= request.From {
					m.seekMove(ctx, segment, at, step)
					leg = append(leg, m.stopOf(ctx, at, step))
				}
				at++
			}
			mapped = append(mapped, leg)
			select {
			case legs <- leg:
			case <-ctx.Done():
				return
			}
		}
		v.background.Go(func() { u.bringChanged(mapped, reply.Newest) })
		if !reply.More && (!reply.Live || at <= request.From && !monitor.Sleep(ctx, windowInterval)) {
			return
		}
		request.From, request.Reading = max(at, request.From), reply.Reading
	}
}

// stepsOf returns those of each segment in a reply with names. Other users' steps are left empty, since inotify shows what a runner opens.
func stepsOf(reply *pb.FollowReply, author uint64) (segments [][]list.Step, whole bool) {
	if len(reply.GetNames()) != len(reply.GetLengths()) {
		return nil, false
	}
	authors := reply.GetAuthors()
	for i, length := range reply.GetLengths() {
		steps, err := list.UnpackSteps(reply.Names[i], int(min(max(length, 0), list.SegmentBlocks)))
		if err != nil {
			return nil, false
		}
		for at := range steps {
			if at >= len(authors) || authors[at] != author || author == 0 {
				steps[at] = list.Step{}
			}
		}
		segments, authors = append(segments, steps), authors[min(len(steps), len(authors)):]
	}
	return segments, true
}

// bringChanged fetches the files that have changed since a list was made, whose packs have their old contents.
func (u *guiding) bringChanged(legs [][]stop, since uint64) {
	v := u.view
	var ids []block.ID
	for _, leg := range legs {
		for _, s := range leg {
			if s.id.Stub.Version.Number > since && !v.host.hasLocal(s.id) {
				ids = append(ids, s.id)
			}
		}
	}
	u.fills.bring(ids)
}

// mapper finds a list's names in a view. That brings the pages which the runner's lookups need.
type mapper struct {
	view *View
	dirs map[string]tree.Ino // by their paths in the view; zero for what is no directory

	moved  map[string]string // directories' paths in the view, by those on the list
	sought map[string]bool   // the list's directories that seekMove has asked for
}

func (u *guiding) newMapper() mapper {
	v := u.view
	return mapper{view: v, dirs: map[string]tree.Ino{".": v.root.Ino}, moved: map[string]string{}, sought: map[string]bool{}}
}

func (m mapper) stopOf(ctx context.Context, at int64, step list.Step) stop {
	s := stop{at: at}
	for _, look := range step.Looks {
		if path, within := m.within(look.Path); !within {
			continue
		} else if !look.Listed {
			if _, known := m.find(ctx, path); known {
				s.looks = append(s.looks, list.Errand{Task: list.LookUp, Path: path})
			}
		} else if p := m.page(ctx, m.dir(ctx, path), ""); p != nil && !p.More {
			s.looks = append(s.looks, list.Errand{Task: list.List, Path: path})
		}
	}
	if path, within := m.within(step.Path); within && step.Path != "" {
		if e, _ := m.find(ctx, path); e.IsRegular() && e.Holes == "" && step.Block < block.Count(e.Size) {
			s.path, s.name, s.id = path, e.Link, block.ID{Stub: e.Stub(), Index: step.Block}
			s.shortDir = isShort(m.page(ctx, e.Parent, ""))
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
		if e, _ := m.find(ctx, path); e.IsDir() {
			m.view.walk.saw(&e)
			dir = e.Ino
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
