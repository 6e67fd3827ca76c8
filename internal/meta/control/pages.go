package control

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// pager lays the state out in pages. It reads all of it once, and after that only what has changed.
type pager struct {
	at    quorum.Cursor
	pages *book
	marks map[string]uint64 // by the key that has changed
	rules rulePages
}

// reading is what one transaction saw. An empty value stands for one that is gone.
type reading struct {
	at    quorum.Cursor
	all   bool // it has everything, and not only changes
	pins  map[string]*pb.Pin
	jobs  map[string]string
	names map[string]*pb.NamedPin // nil for one that is live, too
	spent map[string]*pb.SpentNames
	rules map[string]*pb.Rule
	marks map[string]*wrapperspb.UInt64Value
}

// read changes nothing, since the transaction may run again.
func (p *pager) read(tx *quorum.Tx) reading {
	r := reading{
		at: tx.Cursor(), jobs: map[string]string{}, names: map[string]*pb.NamedPin{}, spent: map[string]*pb.SpentNames{},
		rules: map[string]*pb.Rule{}, marks: map[string]*wrapperspb.UInt64Value{},
	}
	keys, known := tx.ChangedSince(p.at)
	if !known {
		r.readAll(tx)
		return r
	}
	r.pins = map[string]*pb.Pin{}
	for key := range keys {
		if marked, isMark := strings.CutPrefix(key, unwitnessedPrefix); isMark {
			// The end of a pin changes only the mark of its name.
			if r.marks[marked] = getIfAny[wrapperspb.UInt64Value](tx, key); keys[marked] || !isNameKey(marked) {
				continue
			}
			key = marked
		}
		if id, isPin := strings.CutPrefix(key, pinPrefix); isPin {
			r.pins[id] = getPin(tx, id)
		} else if job, isTie := strings.CutPrefix(key, jobPrefix); isTie {
			r.jobs[job] = idOfJob(tx, job)
		} else if rule, isRule := strings.CutPrefix(key, rulePrefix); isRule {
			r.noteRule(tx, rule, getIfAny[pb.Rule](tx, key))
		} else if strings.HasPrefix(key, spentPrefix) {
			r.spent[key] = getIfAny[pb.SpentNames](tx, key)
		} else if isNameKey(key) {
			named := getNamed(tx, key)
			r.noteName(key, named, getPin(tx, named.Id))
		}
	}
	return r
}

func (r *reading) readAll(tx *quorum.Tx) {
	r.all, r.pins = true, maps.Collect(quorum.List[pb.Pin](tx, pinPrefix))
	r.marks = maps.Collect(quorum.List[wrapperspb.UInt64Value](tx, unwitnessedPrefix))
	for job, id := range quorum.List[wrapperspb.StringValue](tx, jobPrefix) {
		r.jobs[job] = id.Value
	}
	for _, prefix := range []string{userNamePrefix, commonNamePrefix} {
		for name, named := range quorum.List[pb.NamedPin](tx, prefix) {
			r.noteName(prefix+name, named, r.pins[named.Id])
		}
	}
	for shard, spent := range quorum.List[pb.SpentNames](tx, spentPrefix) {
		r.spent[spentPrefix+shard] = spent
	}
	for key, rule := range quorum.List[pb.Rule](tx, rulePrefix) {
		r.noteRule(tx, key, rule)
	}
}

func (r *reading) noteRule(tx *quorum.Tx, key string, rule *pb.Rule) {
	if r.rules[key] = rule; rule != nil {
		rule.Paths = pathsOf(tx, key)
	}
}

// rulePages has the page of each rule. It is the first free one from the hash of its key, so a new leader moves few.
type rulePages struct {
	byKey map[string]uint32
	taken map[uint32]bool
}

// of returns the page of a rule, and frees that if the rule has gone.
func (p rulePages) of(key string, gone bool) uint32 {
	number, has := p.byKey[key]
	for next := xxh3.HashString(key); !has; next++ {
		number = uint32(2*kindPages + next%kindPages)
		has = !p.taken[number]
	}
	if p.byKey[key], p.taken[number] = number, !gone; gone {
		delete(p.byKey, key)
	}
	return number
}

func (r *reading) noteName(key string, named *pb.NamedPin, live *pb.Pin) {
	if r.names[key] = nil; named.Id != "" && live == nil {
		r.names[key] = named
	}
}

func isNameKey(key string) bool {
	return strings.HasPrefix(key, userNamePrefix) || strings.HasPrefix(key, commonNamePrefix)
}

// apply brings the pages up to a reading. After an error the pager is of no use.
func (p *pager) apply(r reading) (err error) {
	if p.at = r.at; r.all {
		p.pages, p.marks, p.rules = &book{}, map[string]uint64{}, rulePages{map[string]uint32{}, map[uint32]bool{}}
	}
	for key, mark := range r.marks {
		if p.marks[key] = mark.GetValue(); mark.GetValue() == 0 {
			delete(p.marks, key)
		}
	}
	opened := map[uint32]*pb.WitnessPage{}
	pageOf := func(key string, first uint64) *pb.WitnessPage {
		number := uint32(first + xxh3.HashString(key)%kindPages)
		if opened[number] == nil {
			opened[number] = &pb.WitnessPage{}
			err = cmp.Or(err, proto.Unmarshal(p.pages.page(number).data, opened[number]))
		}
		return opened[number]
	}
	for id, pin := range r.pins {
		putOnPage(pageOf(id, 0), id, pin)
	}
	for job, id := range r.jobs {
		setOrDelete(&pageOf(job, 0).Jobs, job, id)
	}
	for key, named := range r.names {
		setOrDelete(&pageOf(key, kindPages).Names, key, named)
	}
	for key, spent := range r.spent {
		setOrDelete(&pageOf(key, kindPages).Spent, key, spent)
	}
	for _, key := range slices.Sorted(maps.Keys(r.rules)) {
		page := &pb.WitnessPage{}
		if rule := r.rules[key]; rule != nil {
			page.Rules = []*pb.Rule{rule}
		}
		opened[p.rules.of(key, page.Rules == nil)] = page
	}
	encoded := map[uint32][]byte{}
	for number, contents := range opened {
		if err == nil {
			encoded[number], err = proto.MarshalOptions{Deterministic: true}.Marshal(contents)
		}
	}
	p.pages = p.pages.with(encoded)
	return err
}

// putOnPage keeps the pins in the order of their ids, and takes their holds off.
func putOnPage(page *pb.WitnessPage, id string, pin *pb.Pin) {
	i, had := slices.BinarySearchFunc(page.Pins, id, func(pin *pb.Pin, id string) int { return cmp.Compare(pin.Id, id) })
	if had {
		page.Pins = slices.Delete(page.Pins, i, i+1)
	}
	if pin != nil {
		pin.Hold, pin.NextHold, pin.CopiedTo, pin.Joined = 0, 0, 0, false
		pin.Move, pin.Moved, pin.WholeMove, pin.KeptWhole, pin.FirstCopied, pin.FirstCopies, pin.Abandoned = 0, 0, 0, false, false, nil, nil
		page.Pins = slices.Insert(page.Pins, i, pin)
	}
}

func setOrDelete[V comparable](m *map[string]V, key string, value V) {
	var none V
	switch {
	case value == none:
		delete(*m, key)
	case *m == nil:
		*m = map[string]V{key: value}
	default:
		(*m)[key] = value
	}
}
