package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
)

// Each change replaces one file, which has the header and the pages that have changed lately.
// Once those are many, all pages go to a base file, so that a pin costs little however many
// names there are. Two base files take turns, so a crash leaves the one that counts.
const (
	fileName  = "witness.json"
	format    = 2
	maxRecent = 512 << 10 // bytes
)

// stored is a copy.
type stored struct {
	Header *pb.WitnessHeader `json:"header"`
	Recent pages             `json:"recent"`         // an empty one hides the base's
	Base   int64             `json:"base,omitempty"` // the revision of the base file, if there is one
	Turn   int               `json:"turn,omitempty"` // which of the two that is
	File   string            `json:"file"`           // the file's own durable.Identity

	all    pages // none is empty
	intact bool
}

type baseFile struct {
	Revision int64 `json:"revision"`
	Pages    pages `json:"pages"`
}

func basePath(dir string, turn int) string {
	return filepath.Join(dir, fmt.Sprintf("witness-base-%d.json", turn))
}

// format1 had no pages, no names and no identity, so nothing shows that it is intact.
type format1 struct {
	Revision int64             `json:"revision"`
	Head     uint64            `json:"head"`
	Pins     []*pb.Pin         `json:"pins"`
	Jobs     map[string]string `json:"jobs"`
}

func load(dir string) (*stored, error) {
	s, err := read(dir)
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("this store's copy of the pins is damaged; the catalog nodes will send another", "error", err)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	return &stored{}, nil
}

func read(dir string) (*stored, error) {
	var file struct {
		stored
		format1
	}
	path, s := filepath.Join(dir, fileName), &file.stored
	if err := durable.LoadSince(path, 1, format, &file); err != nil {
		return nil, err
	}
	if old := file.format1; s.Header == nil {
		page, err := proto.Marshal(&pb.WitnessPage{Pins: old.Pins, Jobs: old.Jobs})
		s.Header, s.Recent = &pb.WitnessHeader{Revision: old.Revision, Head: old.Head}, pages{0: page}
		s.all = s.Recent.withoutEmpty()
		return s, err
	}
	var base baseFile
	if s.Base != 0 {
		if err := durable.Load(basePath(dir, s.Turn), format, &base); err != nil {
			return nil, err
		} else if base.Revision != s.Base {
			return nil, fmt.Errorf("%s is %w: it is from another time than %s", basePath(dir, s.Turn), durable.ErrDamaged, path)
		}
	}
	identity, err := durable.IdentityOf(path)
	s.all, s.intact = base.Pages.with(s.Recent).withoutEmpty(), identity == s.File
	return s, err
}

// save returns the changed copy, once that is synced.
func (s *stored) save(dir string, header *pb.WitnessHeader, changed pages) (*stored, error) {
	next := &stored{Header: header, Recent: s.Recent.with(changed), Base: s.Base, Turn: s.Turn, all: s.all.with(changed).withoutEmpty(), intact: true}
	if next.Recent.size() > maxRecent {
		next.Recent, next.Base, next.Turn = nil, header.Revision, 1-s.Turn
		if err := durable.Save(basePath(dir, next.Turn), format, baseFile{Revision: next.Base, Pages: next.all}); err != nil {
			return nil, err
		}
	} else if next.Base == 0 {
		next.Recent = next.all
	}
	return next, durable.SaveWithIdentity(filepath.Join(dir, fileName), format, func(identity string) any {
		next.File = identity
		return next
	})
}
