package lists

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// An update of an environment puts new files under the old names, which programs read in the old order.
// So where a report lies on a list by its names, but has newer contents, the list is renewed: a copy
// gets the blocks that its names have in the view's snapshot. The old list stays, for older pins.
// A list without names gains them in the same way.

// maxRenewals bounds those under way. One looks up every name of its list.
const maxRenewals = 4

// Tree is what a renewal needs of a catalog.Reader.
type Tree interface {
	Lookup(dir tree.Ino, name string) (tree.Entry, error)
	Path(tree.Ino) (string, error)
	Close()
}

// RenewFrom has lists follow the updates of their files. Call it before the service is used.
func (s *Service) RenewFrom(open func(tree.Version) (Tree, error)) { s.open = open }

// renewFor returns once the renewal that a report calls for, if any, has ended.
func (s *Service) renewFor(ctx context.Context, r *pb.PathReport, reads []read) {
	if s.open == nil || r.Snapshot == nil {
		return
	}
	if done := s.startRenewal(r.Snapshot.Tree(), reads); done != nil {
		select {
		case <-done:
		case <-time.After(maxWait): // A later report will find the list.
		case <-ctx.Done():
		}
	}
}

func (s *Service) startRenewal(snapshot tree.Version, reads []read) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.lists.outdatedBy(reads)
	if old == nil {
		if old, _ = s.lists.search(reads, nil, time.Now()); old == nil || old.named || !old.kept {
			return nil
		}
	}
	id := xxh3.HashStringSeed(fmt.Sprint(snapshot), old.id) | 1
	if s.renewals[id] != nil || s.lists.lists[id] != nil || len(s.renewals) == maxRenewals {
		return s.renewals[id]
	}
	done, contents, user := make(chan struct{}), old.contents, old.user
	s.renewals[id] = done
	go func() {
		defer close(done)
		var renewed []read
		if t, err := s.open(snapshot); err == nil {
			renewed = resolve(t, contents.reads())
			t.Close()
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.renewals, id)
		if len(renewed) > 0 && s.lists.lists[id] == nil {
			s.lists.extend(s.lists.add(id, user, time.Now()), renewed)
			s.lists.trim()
		}
	}()
	return done
}

// outdatedBy returns the list that has the names of a path's end with older contents, unless
// another has them as they are. Of several it prefers a kept one, then the newest.
func (b *library) outdatedBy(path []read) (old *readingList) {
	path = path[max(len(path)-searchLength, 0):]
	for _, r := range path {
		if r.Path == "" {
			continue
		}
		for _, p := range b.index[r.Alias()] {
			switch same, newer := p.list.compare(path, p.at); {
			case 2*same > len(path):
				return nil
			case 2*newer < len(path):
			case old == nil, p.list.kept && !old.kept, p.list.kept == old.kept && p.list.created.After(old.created):
				old = p.list
			}
		}
	}
	return old
}

// compare counts the reads whose names are within reach of a position, by their contents.
func (l *readingList) compare(path []read, cursor int) (same, newer int) {
	for _, r := range path {
		switch at := find(l.aliases, r.Alias(), cursor); {
		case at < 0 || r.Path == "":
		case r.ID == l.blocks[at]:
			same++
		case r.Stub.Version.Number > l.blocks[at].Stub.Version.Number:
			newer++
		}
	}
	return same, newer
}

// resolve gives reads the blocks that their names have in a tree, and leaves out those that have none.
func resolve(t Tree, reads []read) (found []read) {
	top, _ := t.Lookup(0, "")
	known := map[string]tree.Entry{".": top, "/": {}, "": {}}
	var entry func(string) tree.Entry
	entry = func(name string) tree.Entry {
		e, cached := known[name]
		if !cached {
			if dir := entry(path.Dir(name)); dir.IsDir() {
				e, _ = t.Lookup(dir.Ino, path.Base(name)) // After an error it is neither file nor directory.
			}
			if !e.IsRegular() {
				known[name] = e
			}
		}
		return e
	}
	for _, r := range reads {
		if r.Path == "" {
			r.Path, _ = t.Path(r.Stub.Ino) // After an error it names no file.
			r.Block = r.Index
		} else if dir := entry(path.Dir(r.Path)); !dir.IsDir() {
			if now, err := t.Path(r.Stub.Ino); err == nil && new(entry(now)).Stub() == r.Stub {
				r.Step = moved(r.Step, now)
			}
		}
		if file := entry(r.Path); file.IsRegular() && r.Block < block.Count(file.Size) && len(r.Path) <= list.MaxPathBytes {
			found = append(found, read{block.ID{Stub: file.Stub(), Index: r.Block}, r.Step})
		}
	}
	return found
}

// moved returns a step whose directory has been renamed, given the new path of its file.
func moved(s list.Step, file string) list.Step {
	s.Looks = slices.Clone(s.Looks)
	for i, look := range s.Looks {
		if rest, below := strings.CutPrefix(look.Path+"/", path.Dir(s.Path)+"/"); below {
			s.Looks[i].Path = path.Join(path.Dir(file), rest)
		}
	}
	s.Path, s.Looks = file, slices.DeleteFunc(s.Looks, func(l list.Look) bool { return len(l.Path) > list.MaxPathBytes })
	return s
}
