package quorum

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// ErrDamaged marks stored data that fails its checksum.
var ErrDamaged = errors.New("damaged")

// envelope is a small file's contents. The checksum covers the format too, so
// that a flipped bit isn't taken for a newer release.
type envelope struct {
	Format   int             `json:"format"`
	Checksum uint64          `json:"checksum"`
	Body     json.RawMessage `json:"body"`
}

const format = 1

func (e envelope) sum() uint64 { return xxh3.HashSeed(e.Body, uint64(e.Format)) }

// SaveFile durably replaces path with message, its format and a checksum.
func SaveFile(path string, message proto.Message) error {
	text, err := protojson.Marshal(message)
	if err != nil {
		return err
	}
	e := envelope{Format: format}
	if e.Body, err = json.Marshal(json.RawMessage(text)); err != nil { // the form in which it is embedded
		return err
	}
	e.Checksum = e.sum()
	if text, err = json.Marshal(e); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, text, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

// LoadFile reads what SaveFile wrote.
func LoadFile(path string, message proto.Message) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var e envelope
	switch {
	case json.Unmarshal(text, &e) != nil || e.Checksum != e.sum():
		return fmt.Errorf("%s is %w", path, ErrDamaged)
	case e.Format != format:
		return fmt.Errorf("%s has format %d, and this release reads only %d; run the release that wrote it", path, e.Format, format)
	}
	return protojson.Unmarshal(e.Body, message)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}
