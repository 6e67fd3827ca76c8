package witness

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
)

// Each change replaces one small file, which has the header and the pages that have changed lately.
// Once those are many, they are added to a log, so that a pin costs little however many there are.
const (
	fileName  = "witness.json"
	format    = 3
	maxRecent = 8 << 10 // bytes
)

// stored is the small file. It is immutable.
type stored struct {
	Header *pb.WitnessHeader `json:"header"`
	Recent pages             `json:"recent"` // an empty one hides the log's
	Log    pageLog           `json:"log,omitzero"`
	File   string            `json:"file"` // the file's own durable.Identity

	intact bool
	// unlogged says that the log lacks pages that aren't recent either, since the copy has an earlier format.
	unlogged bool
	size     int // of all pages
}

// load returns a copy and all its pages, of which none is empty.
func load(dir string) (*stored, pages, error) {
	s, all, err := read(dir)
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("this store's copy of the pins is damaged; the catalog nodes will send another", "error", err)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return s, all, err
	}
	return &stored{}, pages{}, nil
}

func read(dir string) (s *stored, all pages, err error) {
	var file struct {
		stored
		format1
		format2
	}
	path, s := filepath.Join(dir, fileName), &file.stored
	if err := durable.LoadSince(path, 1, format, &file); err != nil {
		return nil, nil, err
	}
	switch s.unlogged = s.Header == nil || file.Base != 0; {
	case s.Header == nil:
		s.Header, all, err = file.format1.read()
	case file.Base != 0:
		all, err = file.format2.read(dir)
	default:
		all, err = s.Log.read(dir)
	}
	if err != nil {
		return nil, nil, err
	}
	all.change(s.Recent)
	identity, err := durable.IdentityOf(path)
	s.intact, s.size = identity == s.File, all.size()
	return s, all, err
}

// save returns the changed copy, once that is synced. It is given all pages as they were before.
func (s *stored) save(dir string, header *pb.WitnessHeader, all, changed pages) (_ *stored, err error) {
	next := &stored{Header: header, Recent: s.Recent.with(changed), Log: s.Log, intact: true, size: s.size}
	for number, page := range changed {
		next.size += len(page) - len(all[number])
	}
	switch whole := func() pages { return all.with(changed).withoutEmpty() }; {
	case next.size <= maxRecent:
		next.Recent, next.Log = whole(), pageLog{}
	case s.unlogged || s.Log.wasteful(next.size):
		next.Recent = nil
		next.Log, err = s.Log.rewrite(dir, whole())
	case next.Recent.size()+len(next.Recent)*recordHeaderBytes > maxRecent:
		if next.Log, err = s.Log.add(dir, next.Recent); err != nil { // The file may be gone, or have a bad sector.
			next.Log, err = s.Log.rewrite(dir, whole())
		}
		next.Recent = nil
	}
	if err != nil {
		return nil, err
	}
	err = durable.SaveWithIdentity(filepath.Join(dir, fileName), format, func(identity string) any {
		next.File = identity
		return next
	})
	if err == nil && (s.unlogged || next.Log.Turn != s.Log.Turn) {
		next.Log.removeOthers(dir)
	}
	return next, err
}
