package lists

import (
	"slices"
	"time"

	"farsnap/internal/model/list"
)

const (
	// Kept lists and lists on trial each have room for so many blocks, at about 130 bytes.
	// The rooms are apart, so that loaders, whose lists nobody follows, flush no kept one.
	keptRoom  = 2 << 20
	trialRoom = 1 << 20
	// listCost is what a list counts beside its blocks.
	listCost = 64
	// Packed names count as a block for each namesCost bytes.
	namesCost = 128

	// A list is indexed by its first blocks and then by one in indexEvery, which any run of
	// strays includes.
	indexedStart = 8
	indexEvery   = list.Strays / 2
	// maxPlaces bounds the index's entries for one mark. Every program reads libc.
	maxPlaces = 32
	// searchLength is how much of a path's end is looked for.
	searchLength = 2 * list.Strays
	// A front repeats another list if that has its last repeatedFiles in order, and repeatedLead
	// blocks more. Fewer files would be a directory or a library that many programs read.
	repeatedFiles, maxRepeatedBlocks = 32, 1024
	repeatedLead                     = 2 * list.Reach
)

type place struct {
	list *readingList
	at   int
}

// library has the lists, and finds them by their blocks. It is guarded by Service.mu.
type library struct {
	lists       map[uint64]*readingList
	index       map[list.Mark][]place
	kept, trial room
	dropped     []uint64 // lists that are still on disk
}

// room bounds the blocks of some lists.
type room struct {
	limit, used int
	byUser      map[uint32]int
}

func newLibrary() library {
	return library{
		lists: map[uint64]*readingList{}, index: map[list.Mark][]place{},
		kept: room{limit: keptRoom, byUser: map[uint32]int{}}, trial: room{limit: trialRoom, byUser: map[uint32]int{}},
	}
}

func (b *library) roomOf(l *readingList) *room {
	if l.kept {
		return &b.kept
	}
	return &b.trial
}

func (b *library) charge(l *readingList, blocks int) {
	r := b.roomOf(l)
	r.used, l.size = r.used+blocks, l.size+blocks
	if r.byUser[l.user] += blocks; r.byUser[l.user] == 0 {
		delete(r.byUser, l.user)
	}
}

func (b *library) add(id uint64, user uint32, now time.Time) *readingList {
	l := &readingList{id: id, user: user, created: now, used: now, fronts: map[uint64]front{}}
	b.lists[id] = l
	b.charge(l, listCost)
	return l
}

func indexed(at int) bool { return at < indexedStart || at%indexEvery == 0 }

// extend appends reads as new segments.
func (b *library) extend(l *readingList, reads []read) {
	for _, r := range reads {
		mark, alias := list.MarkOf(r.ID), r.Alias()
		if at := len(l.marks); indexed(at) {
			b.enter(mark, place{l, at})
			if r.Path != "" {
				b.enter(alias, place{l, at})
			}
		}
		l.marks, l.aliases = append(l.marks, mark), append(l.aliases, alias)
	}
	segments := len(l.names)
	l.add(reads)
	b.charge(l, len(reads))
	for _, names := range l.names[segments:] {
		b.charge(l, len(names)/namesCost)
	}
	l.notify()
}

func (b *library) enter(mark list.Mark, p place) {
	places := b.index[mark]
	if len(places) == maxPlaces {
		oldestOnTrial := max(slices.IndexFunc(places, func(p place) bool { return !p.list.kept }), 0)
		places = slices.Delete(places, oldestOnTrial, oldestOnTrial+1)
	}
	b.index[mark] = append(places, p)
}

func (b *library) keep(l *readingList) {
	size := l.size
	b.charge(l, -size)
	l.kept = true
	b.charge(l, size)
}

func (b *library) drop(l *readingList) {
	for at := range l.marks {
		if !indexed(at) {
			continue
		}
		for _, mark := range [...]list.Mark{l.marks[at], l.aliases[at]} {
			if b.index[mark] = slices.DeleteFunc(b.index[mark], func(p place) bool { return p.list == l }); len(b.index[mark]) == 0 {
				delete(b.index, mark)
			}
		}
	}
	delete(b.lists, l.id)
	b.charge(l, -l.size)
	if l.kept {
		b.dropped = append(b.dropped, l.id)
	}
	l.notify()
}

// trim frees an eighth of each room that is full. The user who has the most there loses
// lists, least recently used first.
func (b *library) trim() {
	for _, r := range []*room{&b.kept, &b.trial} {
		if r.used <= r.limit {
			continue
		}
		byUser := map[uint32][]*readingList{}
		for _, l := range b.lists {
			if b.roomOf(l) == r {
				byUser[l.user] = append(byUser[l.user], l)
			}
		}
		for _, lists := range byUser {
			slices.SortFunc(lists, func(x, y *readingList) int { return x.used.Compare(y.used) })
		}
		for r.used > r.limit/8*7 {
			user := r.heaviest()
			b.drop(byUser[user][0])
			byUser[user] = byUser[user][1:]
		}
	}
}

func (r *room) heaviest() (heaviest uint32) {
	for user, used := range r.byUser {
		if used > r.byUser[heaviest] {
			heaviest = user
		}
	}
	return heaviest
}

// search returns the list that shares the most with a path's end, if that is at least half.
// Of equals it prefers one that is being extended, then one with the same contents, one with names, a kept one, then the newest.
func (b *library) search(path []read, avoid []uint64, now time.Time) (best *readingList, cursor int) {
	path = path[max(len(path)-searchLength, 0):]
	bestScore := 0
	for _, r := range path {
		for _, p := range b.index[list.MarkOf(r.ID)] {
			t := p.list.trace(path, p.at)
			if 2*t.matched < len(path) || t.strays >= list.Strays || slices.Contains(avoid, p.list.id) {
				continue
			}
			score := t.matched
			for _, merit := range [...]bool{p.list.liveFor(now) > 0, 2*t.current > t.matched, p.list.named, p.list.kept} {
				if score *= 2; merit {
					score++
				}
			}
			if score > bestScore || score == bestScore && p.list.created.After(best.created) {
				best, cursor, bestScore = p.list, p.at, score
			}
		}
	}
	return best, cursor
}

// repeatedBy returns the list that a front is only repeating on its own, and its place there. That
// follows a first file that is the job's alone, or a change of home node:
//
//	The home node dies. The next has yet to hear of the list's last blocks.
//	A follower reports one of those. It is on no list, so the follower starts one.
//	The fronts catch the new node up, and the others follow them.
func (b *library) repeatedBy(own *readingList, added []read, avoid []uint64, now time.Time) (*readingList, trace) {
	path, _ := withNames(own.blocks[max(len(own.blocks)-maxRepeatedBlocks, 0):], nil) // Only names can be malformed.
	path = append(path, added...)
	from, files := len(path), 0
	for ; from > 0 && files < repeatedFiles; from-- {
		if path[from-1].Index == 0 {
			files++
		}
	}
	if files < repeatedFiles {
		return nil, trace{}
	}
	path = path[from:]
	l, cursor := b.search(path[:searchLength], append(slices.Clone(avoid), own.id), now)
	if l == nil {
		return nil, trace{}
	}
	if t := l.trace(path, cursor); len(path)-t.matched < list.Strays/2 && len(l.marks)-t.cursor >= repeatedLead {
		return l, t
	}
	return nil, trace{}
}
