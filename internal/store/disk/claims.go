package disk

import (
	"slices"
	"sync"
	"sync/atomic"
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

// Claims returns how many labels each claim has.
func (d *Disk) Claims() map[Claim]int {
	counts := map[Claim]int{}
	d.claims.addCounts(counts)
	return counts
}

func (c *claims) addCounts(counts map[Claim]int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for claim, names := range c.files {
		counts[claim] += len(names)
	}
}
