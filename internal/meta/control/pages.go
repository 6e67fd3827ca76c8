package control

import (
	"maps"
	"strings"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// The live pins and the jobs' ties are spread over the first pages of a copy, and the
// ended and spent names over the rest.
const (
	livePages = 256
	namePages = 768
)

type page struct {
	data []byte // a pb.WitnessPage
	sum  uint64
}

// pager lays the state out in pages. It reads all pins and ties each time. The names are too
// many for that, so it reads them once, and after that those that are marked as unwitnessed.
type pager struct {
	names map[uint32]*pb.WitnessPage // the ended and spent ones
	pages map[uint32]page            // immutable; none is empty
}

// reading is what one transaction saw.
type reading struct {
	live  map[uint32]*pb.WitnessPage
	names map[string]*pb.NamedPin // nil for one that is live or forgotten
	spent map[string]*pb.SpentNames
	marks map[string]uint64 // by the key that has changed
}

// read changes nothing, since the transaction may run again.
func (p *pager) read(tx *quorum.Tx) reading {
	r := reading{live: map[uint32]*pb.WitnessPage{}, names: map[string]*pb.NamedPin{}, marks: map[string]uint64{}}
	r.spent = map[string]*pb.SpentNames{}
	pageOf := func(key string) *pb.WitnessPage {
		number := uint32(xxh3.HashString(key) % livePages)
		if r.live[number] == nil {
			r.live[number] = &pb.WitnessPage{Jobs: map[string]string{}}
		}
		return r.live[number]
	}
	live := map[string]bool{}
	for id, pin := range quorum.List[pb.Pin](tx, pinPrefix) {
		pin.Hold, pin.NextHold, pin.Joined, live[id] = 0, 0, false, true
		pin.Move, pin.Moved, pin.Abandoned = 0, 0, nil
		page := pageOf(id)
		page.Pins = append(page.Pins, pin)
	}
	for job, id := range quorum.List[wrapperspb.StringValue](tx, jobPrefix) {
		pageOf(job).Jobs[job] = id.Value
	}
	note := func(key string, named *pb.NamedPin) {
		if r.names[key] = nil; named.Id != "" && !live[named.Id] {
			r.names[key] = named
		}
	}
	if p.names == nil {
		for _, prefix := range []string{userNamePrefix, commonNamePrefix} {
			for name, named := range quorum.List[pb.NamedPin](tx, prefix) {
				note(prefix+name, named)
			}
		}
		for shard, spent := range quorum.List[pb.SpentNames](tx, spentPrefix) {
			r.spent[spentPrefix+shard] = spent
		}
	}
	for key, mark := range quorum.List[wrapperspb.UInt64Value](tx, unwitnessedPrefix) {
		if r.marks[key] = mark.Value; isNameKey(key) {
			note(key, getNamed(tx, key))
		} else if strings.HasPrefix(key, spentPrefix) {
			r.spent[key] = getSpent(tx, key)
		}
	}
	return r
}

func isNameKey(key string) bool {
	return strings.HasPrefix(key, userNamePrefix) || strings.HasPrefix(key, commonNamePrefix)
}

// apply brings the pages up to a reading.
func (p *pager) apply(r reading) error {
	if p.names == nil {
		p.names = map[uint32]*pb.WitnessPage{}
	}
	changed := maps.Clone(r.live)
	pageOf := func(key string) (uint32, *pb.WitnessPage) {
		number := livePages + uint32(xxh3.HashString(key)%namePages)
		if p.names[number] == nil {
			p.names[number] = &pb.WitnessPage{Names: map[string]*pb.NamedPin{}, Spent: map[string]*pb.SpentNames{}}
		}
		return number, p.names[number]
	}
	for key, named := range r.names {
		if number, page := pageOf(key); !proto.Equal(page.Names[key], named) {
			if changed[number], page.Names[key] = page, named; named == nil {
				delete(page.Names, key)
			}
		}
	}
	for key, spent := range r.spent {
		number, page := pageOf(key)
		changed[number], page.Spent[key] = page, spent
	}
	pages := map[uint32]page{}
	for number, kept := range p.pages {
		if number >= livePages && changed[number] == nil {
			pages[number] = kept
		}
	}
	for number, contents := range changed {
		data, err := proto.MarshalOptions{Deterministic: true}.Marshal(contents)
		if err != nil {
			return err
		}
		if len(data) > 0 {
			pages[number] = page{data, xxh3.Hash(data)}
		}
	}
	p.pages = pages
	return nil
}

func samePages(a, b map[uint32]page) bool {
	return maps.EqualFunc(a, b, func(a, b page) bool { return a.sum == b.sum })
}
