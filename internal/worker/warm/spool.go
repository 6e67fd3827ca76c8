package warm

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"os"
	"sort"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/access"
	"farsnap/internal/rpc/pb"
)

const (
	// MaxOrderLines bounds one order.
	MaxOrderLines = 100_000_000
	// maxSpoolParts is enough for as many lines as fit on the disk, in parts of the usual size.
	maxSpoolParts = 1 << 17
	// spoolFormat names the protocol whose pb.WarmOrder the records have.
	spoolFormat = "1 v4"
)

// ErrLongOrder reports a list that is past a limit.
var ErrLongOrder = errors.New("the list is too long for one order; give it a part at a time, each shortly before the job comes to it")

var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20)) // The options are valid.
		return e
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil) // It has no options.
		return d
	})
)

// SpoolHead says whose an order is.
type SpoolHead struct {
	Format     string      `json:"format"`
	View       string      `json:"view"`
	User       access.User `json:"user"`
	Account    string      `json:"account"`
	SourcePath []byte      `json:"source_path"`
}

// Spool keeps an order's targets in a file, so that they take no memory and outlast the agent. It isn't synced, since no view outlasts the machine.
//
// The file is records, each of its length and its count of lines, in four bytes each, and then a zstd frame. The first has the head
// as JSON, and the others a pb.WarmOrder each.
type Spool struct {
	Head  SpoolHead
	file  *os.File
	parts []spooled
	lines int64
	bytes int64
}

type spooled struct{ line, offset, length int64 }

const recordHeader = 8

// NewSpool begins one in a directory.
func NewSpool(dir string, head SpoolHead) (*Spool, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "")
	if err != nil {
		return nil, err
	}
	head.Format = spoolFormat
	s := &Spool{Head: head, file: file}
	text, _ := json.Marshal(head)
	if err := s.write(text, 0); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Add appends targets.
func (s *Spool) Add(targets []*pb.WarmTarget) error {
	if s.lines+int64(len(targets)) > MaxOrderLines || len(s.parts) == maxSpoolParts || len(targets) > maxPartTargets {
		return ErrLongOrder
	}
	part, err := proto.Marshal(&pb.WarmOrder{Targets: targets})
	if err != nil {
		return err
	}
	return s.write(part, len(targets))
}

func (s *Spool) write(plain []byte, lines int) error {
	record := packer().EncodeAll(plain, make([]byte, recordHeader, recordHeader+len(plain)/4))
	binary.LittleEndian.PutUint32(record, uint32(len(record)-recordHeader))
	binary.LittleEndian.PutUint32(record[4:], uint32(lines))
	if _, err := s.file.Write(record); err != nil {
		return fmt.Errorf("keep the list in agent.dir: %w", err)
	}
	s.note(record)
	return nil
}

// note takes the header of the next record.
func (s *Spool) note(header []byte) {
	length := int64(binary.LittleEndian.Uint32(header))
	s.parts = append(s.parts, spooled{s.lines, s.bytes + recordHeader, length})
	s.lines, s.bytes = s.lines+int64(binary.LittleEndian.Uint32(header[4:])), s.bytes+recordHeader+length
}

// OpenSpool takes up one that an earlier agent has left. It removes one that is damaged, but not a later release's.
func OpenSpool(path string) (*Spool, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	s, header := &Spool{file: file}, make([]byte, recordHeader)
	for len(s.parts) < maxSpoolParts {
		if _, err := file.ReadAt(header, s.bytes); err != nil {
			break
		}
		s.note(header)
	}
	var head []byte
	if info, _ := file.Stat(); info == nil || len(s.parts) == 0 || info.Size() != s.bytes {
		err = io.ErrUnexpectedEOF
	} else if head, err = s.read(0); err == nil {
		err = json.Unmarshal(head, &s.Head)
	}
	if err == nil && s.Head.Format != spoolFormat {
		file.Close()
		return nil, fmt.Errorf("%s has format %q, and this release reads %q; run the release that wrote it", path, s.Head.Format, spoolFormat)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Spool) read(part int) ([]byte, error) {
	packed := make([]byte, s.parts[part].length)
	if _, err := s.file.ReadAt(packed, s.parts[part].offset); err != nil {
		return nil, err
	}
	return unpacker().DecodeAll(packed, nil)
}

// Bytes returns the length of the file.
func (s *Spool) Bytes() int64 { return s.bytes }

// From yields the targets from one on, each with its place among them. It ends early if the disk fails.
func (s *Spool) From(line int64) iter.Seq2[int64, *pb.WarmTarget] {
	return func(yield func(int64, *pb.WarmTarget) bool) {
		after := sort.Search(len(s.parts), func(i int) bool { return s.parts[i].line > line })
		for i := max(after-1, 1); i < len(s.parts); i++ {
			var part pb.WarmOrder
			plain, err := s.read(i)
			if err == nil {
				err = proto.Unmarshal(plain, &part)
			}
			if err != nil {
				slog.Warn("can't read on in a job's order", "view", s.Head.View, "error", err)
				return
			}
			for n, target := range part.Targets {
				if at := s.parts[i].line + int64(n); at >= line && !yield(at, target) {
					return
				}
			}
		}
	}
}

// Close removes the file. A failure costs only its space, until the next agent starts.
func (s *Spool) Close() {
	_ = os.Remove(s.file.Name())
	_ = s.file.Close()
}
