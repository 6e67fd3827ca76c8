// Package prefetch decides what a view fetches before it is read. It does no I/O and reads no
// clock: each decision follows from what the view has read and how earlier prefetches fared.
//
//	Files     read-ahead, within one file
//	Follower  the next segments of a reading list
//	Regions   the files of a subtree: look-ahead, and the bulk that a list's front needs
//	Budget    what those may spend
//
// Only Budget is safe for concurrent use.
package prefetch

import (
	"sync"
	"time"
)

const (
	// linkOpening leaves room, within 256 MiB, for the link's own framing.
	linkOpening = 240 << 20
	// Of the 16 MiB that a view may take from the stores unasked, packs have listReserve to themselves.
	siteOpening, listReserve = 8 << 20, 7 << 20
	// maxSiteBalance keeps a long stream from paying for a flood of small files.
	maxSiteBalance = 1 << 30
	// A front prefetches for its followers, and spends their openings too. On the link, an opening also grows by
	// what the view's waits for the source were worth.
	maxOpening, maxSiteCrowd = 8 * linkOpening, 64
	// readAheadReserve is the part of the link's balance that only read-ahead may spend, so
	// that a useless prefetch of other files can't slow a stream.
	readAheadReserve = 16 << 20
	// Patience earns one part in patientShare of what the link could have carried during the view's waits,
	// and patientFactor times the blocks that it has read.
	patientShare, patientFactor = 8, 4
)

// Account is one of a budget's balances.
type Account int

const (
	// ReadAhead is all of the link's balance: twice the bytes read, plus the opening.
	ReadAhead Account = iota
	// Link is that balance, less a reserve for read-ahead.
	Link
	// Site is for files that the stores have and the job hasn't opened: the bytes read, plus 8 MiB.
	Site
	// List is that balance, and a reserve for the packs of a reading list.
	List
	// Patience is for the rests of files that are read at random. It starts empty, and has no upper limit.
	Patience
)

// Account returns the one that pays for read-ahead of this urgency.
func (u Urgency) Account() Account {
	switch u {
	case Whole:
		return Link
	case Rest:
		return Patience
	default:
		return ReadAhead
	}
}

// Budget counts bytes as they travel. A prefetch takes its full length in advance, and gets
// back what compression saved and what didn't travel for its sake. The zero value is a new view's.
type Budget struct {
	mu                   sync.Mutex
	link, site, patience int64 // apart from the openings
	crowd                int64 // views beside this one
	waits                waits
	kept                 bool
}

// Earn credits bytes that the job has read.
func (b *Budget) Earn(read int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.patience += patientFactor * read
	b.link, b.site = b.link+2*read, min(b.site+read-read/8, maxSiteBalance)
}

// Waited credits a wait for the source.
func (b *Budget) Waited(now time.Time, waited time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waits.add(now, waited)
}

// Lead notes that the view is a front for so many views, itself included.
func (b *Budget) Lead(crowd int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.crowd = max(b.crowd, crowd-1)
}

// ReadsKept notes that a rule of `farsnap keep` has some of the job's files. Somebody has thus
// said that they are worth having, and the view takes as freely from the stores as with look-ahead.
func (b *Budget) ReadsKept() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.kept = true
}

// Charge counts what a read pulled over the link beyond the bytes that it wanted. That was
// no choice, so it leaves no debt.
func (b *Budget) Charge(n int64) {
	b.Take(ReadAhead, max(n, 0))
	b.Refund(Patience, patientFactor*max(n, 0))
}

// Take takes up to n bytes, and returns how many it got.
func (b *Budget) Take(p Account, n int64) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	n = min(n, b.spareLocked(p))
	*b.balance(p) -= n
	return n
}

// Refund gives back part of what Take took.
func (b *Budget) Refund(p Account, n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	*b.balance(p) += n
}

// Spare returns what Take could give.
func (b *Budget) Spare(p Account) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.spareLocked(p)
}

func (b *Budget) balance(p Account) *int64 {
	switch p {
	case Site, List:
		return &b.site
	case Patience:
		return &b.patience
	default:
		return &b.link
	}
}

func (b *Budget) spareLocked(p Account) int64 {
	opening := min(linkOpening*(1+b.crowd)+b.waits.earned, maxOpening)
	switch p {
	case Site:
		opening = siteOpening * min(1+b.crowd, maxSiteCrowd)
	case List:
		opening = siteOpening*min(1+b.crowd, maxSiteCrowd) + listReserve
	case Patience:
		opening = b.waits.earned / patientShare
	case Link:
		opening -= readAheadReserve
	}
	if b.kept && (p == Site || p == List) {
		opening += maxOpening
	}
	return max(*b.balance(p)+opening, 0)
}
