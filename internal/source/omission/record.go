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
)

const (
	recordFile   = "audit.json"
	recordFormat = 1
	// maxBytes bounds the names, since each of the source's reports carries them.
	maxBytes = 128 << 10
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
	// Unmended is set while a scan is due. It is what each snapshot before that scan inherits.
	Unmended *pb.Omission `json:"unmended,omitempty"`
	// Suspects are the snapshots that wait for an audit, in the order in which they became so.
	Suspects []uuid.UUID `json:"suspects,omitempty"`
}

// Load takes a damaged file for absent, so that an audit is due.
func Load(dir string) (r Record, err error) {
	err = durable.Load(filepath.Join(dir, recordFile), recordFormat, &r)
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
	if number >= r.Clean && r.Unmended == nil {
		r.Clean, r.At, r.Found = number, time.Now(), ""
	}
}

// Failed takes the verdicts of Finding.Trace, and the clean that it was given.
func (r *Record) Failed(number uint64, found string, verdicts []*pb.Omission, clean uint64) {
	r.Found = found
	last := &pb.Omission{}
	for _, last = range verdicts {
		if scannedSince := r.Clean > clean && last.Last >= r.Clean; !scannedSince {
			r.add(last)
		}
	}
	if number >= r.Clean {
		r.Unmended, r.At = last, time.Now()
	}
}

// Extend has the snapshots up to newest inherit what is unmended. It reports whether there were any.
func (r *Record) Extend(newest uint64) bool {
	o := r.Unmended
	if o == nil || o.Last >= newest {
		return false
	}
	r.Unmended = &pb.Omission{First: o.Last + 1, Last: newest, Names: o.Names, Whole: o.Whole}
	r.add(r.Unmended)
	return true
}

// Scanned follows a full scan of the snapshot after base.
func (r *Record) Scanned(base, number uint64) {
	r.Extend(base)
	r.Clean, r.At, r.Unmended = number, time.Now(), nil
}

func (r *Record) add(o *pb.Omission) {
	all := slices.Clone(r.Omissions)
	joins := slices.IndexFunc(all, func(old *pb.Omission) bool {
		return old.First <= o.First && o.First <= old.Last+1 && old.Covers(o) && o.Covers(old)
	})
	switch {
	case !o.Whole && len(o.Names) == 0:
	case joins >= 0:
		all[joins] = &pb.Omission{First: all[joins].First, Last: max(all[joins].Last, o.Last), Names: o.Names, Whole: o.Whole}
	case proto.Size(&pb.SourceNews{Omissions: all})+proto.Size(o) > maxBytes && !o.Whole:
		r.add(&pb.Omission{First: o.First, Last: o.Last, Whole: true})
		return
	default:
		all = append(all, o)
	}
	r.Omissions = all
}

// Forget drops the omissions of snapshots before oldest, and reports whether there were any.
func (r *Record) Forget(oldest uint64) bool {
	before := len(r.Omissions)
	r.Omissions = slices.DeleteFunc(slices.Clone(r.Omissions), func(o *pb.Omission) bool { return o.Last < oldest })
	return len(r.Omissions) < before
}
