package omission

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

const (
	recordFile   = "audit.json"
	recordFormat = 2
	// maxBytes bounds the names, since each of the source's reports carries them.
	maxBytes = 512 << 10
)

// Record is what the audits have shown. Its methods replace the omissions, and never change them.
type Record struct {
	// Clean is the last snapshot that was scanned, or passed an audit.
	Clean uint64 `json:"clean"`
	// At is when the last scan or audit ended.
	At time.Time `json:"at"`
	// Found describes the last difference, until an audit finds none.
	Found     string         `json:"found,omitempty"`
	Omissions []*pb.Omission `json:"omissions,omitempty"`
	// Doubts are what the next snapshot must read again, and Mended is the last that did.
	Doubts driver.Doubts `json:"doubts,omitzero"`
	Mended uint64        `json:"mended,omitempty"`
	// Suspects are the snapshots that wait for an audit, in the order in which they became so.
	Suspects []uuid.UUID `json:"suspects,omitempty"`
}

// Load takes a damaged file for absent, so that an audit is due.
func Load(dir string) (r Record, err error) {
	err = durable.LoadSince(filepath.Join(dir, recordFile), 1, recordFormat, &r)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return Record{}, nil
	}
	return r, err
}

// Save is durable when it returns.
func (r *Record) Save(dir string) error {
	return durable.Save(filepath.Join(dir, recordFile), recordFormat, r)
}

// Passed follows an audit that found no difference.
func (r *Record) Passed(number uint64) {
	if number >= max(r.Clean, r.Mended) && !r.Doubts.Any() {
		r.Clean, r.At, r.Found = number, time.Now(), ""
	}
}

// Failed takes what an audit of that snapshot has found. No later snapshot than the verdicts' may have been folded.
func (r *Record) Failed(number uint64, found string, verdicts []*pb.Omission, doubts driver.Doubts) {
	r.Found = found
	for _, verdict := range verdicts {
		r.add(verdict)
	}
	if number >= r.Clean {
		r.At, r.Doubts = time.Now(), joined(r.Doubts, doubts)
	}
}

func joined(a, b driver.Doubts) driver.Doubts {
	inos := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Inos, b.Inos))))
	if a.All || b.All || len(inos) > maxDoubts {
		return driver.Doubts{All: true}
	}
	return driver.Doubts{Inos: inos}
}

// NoteMended follows a snapshot that has read the doubted files again, or all.
func (r *Record) NoteMended(number uint64, all bool) {
	r.Mended, r.Doubts = number, driver.Doubts{}
	if all {
		r.Clean, r.At = number, time.Now()
	}
}

func (r *Record) add(o *pb.Omission) {
	if o.IsEmpty() || slices.ContainsFunc(r.Omissions, func(old *pb.Omission) bool { return old.Repeats(o) }) {
		return
	}
	o, all := proto.CloneOf(o), slices.Clone(r.Omissions)
	o.FoundUnixNanos = max(time.Now().UnixNano(), pb.LastFound(all)+1)
	joins := slices.IndexFunc(all, func(old *pb.Omission) bool {
		return old.First <= o.First && o.First <= old.Last+1 && old.Covers(o) && o.Covers(old)
	})
	if joins >= 0 {
		o.First = all[joins].First
		all = slices.Delete(all, joins, joins+1)
	}
	if proto.Size(&pb.SourceNews{Omissions: all})+proto.Size(o) > maxBytes {
		o.Whole, o.Names = true, nil
	}
	r.Omissions = append(all, o)
}

// Forget drops the omissions of snapshots before oldest, and reports whether there were any.
func (r *Record) Forget(oldest uint64) bool {
	before := len(r.Omissions)
	r.Omissions = slices.DeleteFunc(slices.Clone(r.Omissions), func(o *pb.Omission) bool { return o.Last < oldest })
	return len(r.Omissions) < before
}
