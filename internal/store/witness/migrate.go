package witness

import (
	"fmt"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
)

// A copy of an earlier format is read at the start, and its first change writes it in today's.

// format1 had no pages, no names and no identity, so nothing shows that it is intact.
type format1 struct {
	Revision int64             `json:"revision"`
	Head     uint64            `json:"head"`
	Pins     []*pb.Pin         `json:"pins"`
	Jobs     map[string]string `json:"jobs"`
}

func (f format1) read() (*pb.WitnessHeader, pages, error) {
	page, err := proto.Marshal(&pb.WitnessPage{Pins: f.Pins, Jobs: f.Jobs})
	return &pb.WitnessHeader{Revision: f.Revision, Head: f.Head}, pages{0: page}.withoutEmpty(), err
}

// format2 had one of two base files in place of the log.
type format2 struct {
	Base int64 `json:"base"` // that file's revision, if there is one
	Turn int   `json:"turn"`
}

func basePath(dir string, turn int) string {
	return filepath.Join(dir, fmt.Sprintf("witness-base-%d.json", turn))
}

func (f format2) read(dir string) (pages, error) {
	var base struct {
		Revision int64 `json:"revision"`
		Pages    pages `json:"pages"`
	}
	if err := durable.Load(basePath(dir, f.Turn), 2, &base); err != nil {
		return nil, err
	} else if base.Revision != f.Base {
		return nil, fmt.Errorf("%s is %w: it is from another time than %s", basePath(dir, f.Turn), durable.ErrDamaged, fileName)
	}
	return base.Pages.withoutEmpty(), nil
}
