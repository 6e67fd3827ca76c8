package disk

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/block"
	"farsnap/internal/model/share"
)

const (
	// labelFactor is how often a label's bytes are on the disk: in its file, in its copy in
	// the index, and as keys.
	labelFactor = 3
)

var (
	// ErrKeptShare reports that more evacuated frames would pass their share.
	ErrKeptShare = errors.New("kept data would pass its share of the capacity")
	// ErrUserShare reports that they would fit, but leave too little for other users.
	ErrUserShare = errors.New("one user's kept data would pass their share")
	// ErrAskedAgain reports that a pin may have come to rely on a claim since it was judged.
	ErrAskedAgain = errors.New("those blocks have just been labelled again")
)

// claims lists the label files. It outlasts the index, since repair and retirement read it while that is replaced.
type claims struct {
	bytes     atomic.Int64 // of labelled frames
	fileBytes atomic.Int64
	added     atomic.Int64          // see Stats.LabelsAdded
	unread    atomic.Pointer[error] // why some labels may not be in the index

	mu            sync.Mutex
	files         map[Claim][]string
	byName        map[string]labelFile
	userFileBytes map[string]int64 // by userKey
	asked         map[Claim]Moment // when Label was last called
}

type labelFile struct {
	name   string
	size   int
	newest uint64 // see label.newest
	serial Moment // when it was listed
}

// Moment orders what happens to the labels of all disks.
type Moment int64

var moments atomic.Int64

// Now returns a moment that is later than all before it.
func Now() Moment { return Moment(moments.Add(1)) }

func (c *claims) init() {
	c.files, c.byName, c.userFileBytes = map[Claim][]string{}, map[string]labelFile{}, map[string]int64{}
	c.asked = map[Claim]Moment{}
}

// charged is what counts against the share.
func (c *claims) charged() int64 { return c.bytes.Load() + labelFactor*c.fileBytes.Load() }

func (c *claims) fileBytesOf(claim Claim) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.userFileBytes[string(userKey(claim.hash()))]
}

func (c *claims) countLocked(claim Claim, size int) {
	c.fileBytes.Add(int64(size))
	user := string(userKey(claim.hash()))
	if c.userFileBytes[user] += int64(size); c.userFileBytes[user] == 0 {
		delete(c.userFileBytes, user)
	}
}

func (c *claims) add(l *label, name string, size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, listed := c.byName[name]; !listed {
		c.files[l.claim], c.byName[name] = append(c.files[l.claim], name), labelFile{name, size, l.newest(), Now()}
		c.countLocked(l.claim, size)
		c.added.Add(1)
	}
}

func (c *claims) remove(claim Claim, name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if file, listed := c.byName[name]; listed {
		c.countLocked(claim, -file.size)
		delete(c.byName, name)
	}
	if c.files[claim] = slices.DeleteFunc(c.files[claim], func(o string) bool { return o == name }); len(c.files[claim]) == 0 {
		delete(c.files, claim)
		delete(c.asked, claim)
	}
}

func (c *claims) has(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, listed := c.byName[name]
	return listed
}

func (c *claims) noteAsked(claim Claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.files[claim]) > 0 {
		c.asked[claim] = Now()
	}
}

func (c *claims) lastAsked(claim Claim) Moment {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.asked[claim]
}

func (c *claims) names(claim Claim) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.files[claim])
}

func (c *claims) list(claim Claim) (files []labelFile) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range c.files[claim] {
		files = append(files, c.byName[name])
	}
	return files
}

func (d *Disk) keptLimit() int64 { return d.opts.Capacity / 100 * keptPercent }

// evacuationLimit is the share of the room that the file system leaves. Only further copies of what is kept may pass it.
func (d *Disk) evacuationLimit() int64 { return d.space.usable() / 100 * keptPercent }

// ShareSpent reports whether a new evacuation can keep nothing here.
func (d *Disk) ShareSpent() bool { return d.claims.charged() >= d.evacuationLimit() }

// kept reports whether the block has a label. In doubt it has.
func (d *Disk) kept(id block.ID) bool { return d.whichKept([]block.ID{id})[0] }

func (d *Disk) whichKept(ids []block.ID) []bool {
	on := make([]labelling, len(ids))
	err := d.view(func(x *index) error {
		if d.claims.bytes.Load() > 0 {
			on = x.claimsOn(ids, nil)
		}
		return nil
	})
	kept := make([]bool, len(ids))
	for i := range kept {
		kept[i] = on[i].others || err != nil || d.claims.unread.Load() != nil
	}
	return kept
}

// withLabel returns those of the blocks that the claim has labelled.
func (d *Disk) withLabel(claim Claim, ids []block.ID) (some []block.ID) {
	var on []labelling
	_ = d.view(func(x *index) error { on = x.claimsOn(ids, claim.hash()); return nil })
	for i, id := range ids {
		if on[i].this {
			some = append(some, id)
		}
	}
	return some
}

// shares returns what is left of the disk's share, and of the part of it that the claim's user may take.
func (d *Disk) shares(claim Claim, terms Terms) (free, forUser int64, err error) {
	if terms.PastUserShare {
		free = d.keptLimit() - d.claims.charged()
		return free, free, nil
	}
	var own int64
	err = d.view(func(x *index) error { own = x.number(userKey(claim.hash())); return nil })
	own, free = own+labelFactor*d.claims.fileBytesOf(claim), d.evacuationLimit()-d.claims.charged()
	return free, share.Of(own+free) - own, err
}

func (d *Disk) roomFor(claim Claim, terms Terms) (int64, error) {
	free, forUser, err := d.shares(claim, terms)
	return min(free, forUser), err
}

// Terms say how strict Label is.
type Terms struct {
	// PastUserShare is for another copy of what is evacuated already.
	PastUserShare bool
	// Trusting reads no frame that has this claim's label already, unless some frame has just been unreadable.
	Trusting bool
	// HandOver says that another store is retiring. The room that a copy of what is evacuated already
	// was last refused is then saved for it, or a run of smaller labels could take all that is freed.
	HandOver bool
}

// Label durably marks blocks as evacuated for a claim, after checking their frames.
// It returns those that it doesn't have, or can't read.
func (d *Disk) Label(claim Claim, ids []block.ID, terms Terms) (missing []block.ID, err error) {
	// In order, each look into the index begins where the last has ended.
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), compareIDs))
	// The frames are read before the lock is taken, since eviction needs it.
	sound, missing, err := d.checkFrames(claim, ids, terms.Trusting && d.unreadable.Load() == nil)
	if err != nil {
		return nil, err
	}
	var echoes map[block.ID]block.Frame
	if slices.ContainsFunc(sound, mayEcho) {
		d.echoMu.Lock()
		defer d.echoMu.Unlock()
		echoes = d.findEchoes(sound)
	}
	if len(sound) == 0 {
		return missing, nil
	}
	evicted, err := d.label(claim, sound, echoes, terms)
	return append(missing, evicted...), err
}

// checkFrames reads the blocks. If it is trusting, it leaves out those that are here under the claim.
func (d *Disk) checkFrames(claim Claim, ids []block.ID, trusting bool) (sound, missing []block.ID, err error) {
	on := make([]labelling, len(ids))
	var places []location
	if err := d.view(func(x *index) error {
		if places = x.locations(ids); trusting {
			on = x.claimsOn(ids, claim.hash())
		}
		return nil
	}); err != nil {
		return nil, nil, err
	}
	var buf []byte
	for i, id := range ids {
		if on[i].this && d.space.segment(places[i].salt).holds(places[i]) {
			continue
		}
		var ok bool
		if buf, ok = d.readsAt(buf, id, places[i]); ok {
			sound = append(sound, id)
		} else {
			missing = append(missing, id)
		}
	}
	return sound, missing, nil
}

// readsAt is GetInto for a block that has just been looked up. It returns the buffer.
func (d *Disk) readsAt(buf []byte, id block.ID, at location) (_ []byte, ok bool) {
	if !at.exists() {
		return buf, false
	} else if seg := d.space.segment(at.salt); seg.holds(at) && at.length != block.EchoSize {
		if frame, err := d.read(buf, seg, id, at); err == nil {
			return frame, true
		}
	}
	buf, _, ok = d.GetInto(buf, id)
	return buf, ok
}

func (d *Disk) label(claim Claim, ids []block.ID, echoes map[block.ID]block.Frame, terms Terms) (missing []block.ID, err error) {
	d.keepMu.Lock()
	defer d.keepMu.Unlock()
	defer d.claims.noteAsked(claim)
	var labellings []labelling
	var places []location
	err = d.view(func(x *index) error {
		labellings, places = x.claimsOn(ids, claim.hash()), x.locations(ids)
		return nil
	})
	if err != nil {
		return nil, err
	}
	l, counted := &label{claim: claim}, map[block.ID]bool{}
	for i, id := range ids {
		if labellings[i].others {
			counted[id] = true
		}
		if at := places[i]; !d.space.segment(at.salt).holds(at) {
			missing = append(missing, id)
		} else if !labellings[i].this {
			l.rows = append(l.rows, labelRow{id, at.length})
		}
	}
	whole, echoed, baseless := d.sortRowsLocked(l, echoes)
	if err := d.addLabelLocked(whole, counted, terms); err != nil {
		return nil, err
	}
	bases := idsOfRows(echoed.bases)
	for i, labelled := range d.whichKept(bases) {
		counted[bases[i]] = labelled
	}
	if err := d.addLabelLocked(echoed, counted, terms); err != nil {
		return nil, err
	}
	d.writeEchoesLocked(echoed, echoes)
	return append(missing, baseless...), nil
}

// addLabelLocked refuses a label that would pass the shares. It is told which blocks count against those already.
func (d *Disk) addLabelLocked(l *label, counted map[block.ID]bool, terms Terms) error {
	if len(l.rows) == 0 {
		return nil
	}
	name, data := l.encode()
	added := labelFactor * int64(len(data))
	for _, r := range slices.Concat(l.rows, l.distinctBases()) {
		if !counted[r.id] {
			added += evacuatedCost(r.length)
		}
	}
	free, forUser, err := d.shares(l.claim, terms)
	if err != nil {
		return err
	}
	if !terms.HandOver || terms.PastUserShare {
		d.saved = 0
	}
	switch {
	case added > free-d.saved:
		if terms.HandOver && terms.PastUserShare && added <= d.keptLimit() {
			d.saved = added
		}
		return ErrKeptShare
	case added > forUser:
		return ErrUserShare
	}
	if len(data) > maxLabelSize {
		return errors.New("too many pins and blocks for one label")
	}
	if err := d.writeFile(name, data); err != nil {
		return err
	}
	d.edit(func(x *index) { d.indexLabel(x, l) })
	return nil
}

// evacuatedCost is the room that an evacuated frame takes, with its rows in the table and the index.
func evacuatedCost(frameLength uint32) int64 { return int64(frameLength) + 128 }

// Claims returns how many labels each claim has.
func (d *Disk) Claims() map[Claim]int {
	d.claims.mu.Lock()
	defer d.claims.mu.Unlock()
	counts := map[Claim]int{}
	for claim, names := range d.claims.files {
		counts[claim] = len(names)
	}
	return counts
}

// unlabel replaces a label with one that lacks some of its blocks, or with none.
func (d *Disk) unlabel(l *label, surplus []block.ID) error {
	d.keepMu.Lock()
	defer d.keepMu.Unlock()
	return d.unlabelLocked(l, surplus)
}

// release is unlabel, unless the claim has been asked for again since it was judged.
func (d *Disk) release(l *label, unneeded []block.ID, judged Moment) error {
	d.keepMu.Lock()
	defer d.keepMu.Unlock()
	if d.claims.lastAsked(l.claim) > judged {
		return ErrAskedAgain
	}
	return d.unlabelLocked(l, unneeded)
}

func (d *Disk) unlabelLocked(l *label, surplus []block.ID) error {
	name, _ := l.encode()
	if !d.claims.has(name) {
		return nil
	}
	going, staying := l.split(surplus)
	if len(staying.rows) > 0 {
		if err := d.writeFile(staying.encode()); err != nil {
			return err
		}
		d.edit(func(x *index) { d.indexLabel(x, staying) })
	}
	if err := d.opts.FS.Remove(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.edit(func(x *index) {
		d.relabel(x, l, name, going.rows, false, func(b *pebble.Batch) { _ = b.Delete(labelKey(name), nil) })
	})
	d.claims.remove(l.claim, name)
	return nil
}

func (d *Disk) indexLabel(x *index, l *label) {
	name, data := l.encode()
	d.relabel(x, l, name, l.rows, true, func(b *pebble.Batch) { _ = b.Set(labelKey(name), data, nil) })
	d.claims.add(l, name, len(data))
}

// relabel adds or removes the keys of some of a label's rows and of all its bases, in one batch with the new totals.
func (d *Disk) relabel(x *index, l *label, name string, rows []labelRow, add bool, also func(*pebble.Batch)) {
	user := userKey(l.claim.hash())
	total, own := x.number([]byte{keptBytesKey}), x.number(user)
	change := func(b *pebble.Batch, rows []labelRow, hash []byte) {
		for i, on := range x.claimsOn(idsOfRows(rows), hash) {
			cost, counted := on.cost(rows[i])
			switch {
			case on.this == add:
				continue
			case add:
				_ = b.Set(claimKey(rows[i].id, hash), counted, nil)
			default:
				cost = -cost
				_ = b.Delete(claimKey(rows[i].id, hash), nil)
			}
			if !on.others {
				total += cost
			}
			if !on.sameUser {
				own += cost
			}
		}
	}
	x.write(func(b *pebble.Batch) {
		change(b, rows, l.claim.hash())
		if l.bases != nil {
			change(b, l.distinctBases(), l.basisHash(name))
		}
		_ = b.Set([]byte{keptBytesKey}, binary.AppendVarint(nil, total), nil)
		if own > 0 {
			_ = b.Set(user, binary.AppendVarint(nil, own), nil)
		} else {
			_ = b.Delete(user, nil)
		}
		also(b)
	})
	if x.err() == nil {
		d.claims.bytes.Store(total)
	}
}

// recost counts in full the labelled echoes that whole frames have replaced, as in a repair. Eviction would otherwise look for room among them for ever.
func (d *Disk) recost(residents []resident) {
	for _, r := range residents {
		if r.to != kept || r.at.length <= block.EchoSize || !mayEcho(r.id) {
			continue
		}
		d.edit(func(x *index) {
			x.write(func(b *pebble.Batch) {
				growth, totals := int64(r.at.length-block.EchoSize), map[string]bool{}
				x.scanEach(claimPrefix, []block.ID{r.id}, func(_ int, hash, counted []byte) {
					if len(counted) == 4 && binary.BigEndian.Uint32(counted) == block.EchoSize {
						_ = b.Set(claimKey(r.id, hash), binary.BigEndian.AppendUint32(nil, r.at.length), nil)
						totals[string(userKey(hash))], totals[string(keptBytesKey)] = true, true
					}
				})
				for key := range totals {
					_ = b.Set([]byte(key), binary.AppendVarint(nil, x.number([]byte(key))+growth), nil)
				}
			})
			if total := x.number([]byte{keptBytesKey}); x.err() == nil {
				d.claims.bytes.Store(total)
			}
		})
	}
}

// loadLabels makes the label files and their copies in the index agree. Either
// restores the other.
func (d *Disk) loadLabels(x *index) {
	// An earlier release's totals had a label's row in each frame's cost, so they are made again.
	recount := false
	x.get([]byte{oldKeptBytesKey}, func([]byte) { recount = true })
	if recount {
		x.write(func(b *pebble.Batch) {
			for _, prefix := range []byte{claimPrefix, userBytesPrefix, keptBytesKey} {
				_ = b.DeleteRange([]byte{prefix}, []byte{prefix + 1}, nil)
			}
		})
	}
	d.claims.bytes.Store(x.number([]byte{keptBytesKey}))

	_ = x.scan([]byte{labelPrefix}, []byte{labelPrefix + 1}, func(key, data []byte) bool {
		name := string(key[1:])
		l, err := decodeLabel(name, data)
		if err != nil {
			x.fail(err)
			return false
		}
		if d.claims.add(l, name, len(data)); recount {
			d.indexLabel(x, l)
		}
		if _, err := d.readLabel(name); err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				d.noteDamage(name, err)
			}
			_ = d.writeFile(name, slices.Clone(data))
		}
		return true
	})
	if recount {
		x.delete([]byte{oldKeptBytesKey})
	}
	d.indexLabelFiles(x)
	for claim := range d.Claims() {
		for _, name := range d.claims.names(claim) {
			if !x.hasLabel(name) && x.err() == nil { // Its file is damaged or unread.
				d.claims.remove(claim, name)
			}
		}
	}
}

// indexLabelFiles adds those that the index lacks.
func (d *Disk) indexLabelFiles(x *index) {
	names, unread := persist(func() ([]string, error) { return d.opts.FS.List(d.dir) })
	for _, name := range names {
		if !strings.HasSuffix(name, labelSuffix) || x.hasLabel(name) || x.err() != nil {
			continue
		}
		if l, err := d.readLabel(name); err == nil {
			d.indexLabel(x, l)
		} else if d.proves(err) {
			// The store with the other copy labels these blocks again. Once the disk is open, it may be doing so now.
			if d.noteDamage(name, err); d.ctx == nil {
				_ = d.opts.FS.Remove(d.path(name))
			}
		} else {
			unread = err
		}
	}
	if unread != nil {
		d.claims.unread.Store(&unread)
	} else {
		d.claims.unread.Store(nil)
	}
}

func (d *Disk) readLabel(name string) (*label, error) {
	data, err := persist(func() ([]byte, error) { return d.readFile(name, maxLabelSize) })
	if err != nil {
		return nil, err
	}
	return decodeLabel(name, data)
}
