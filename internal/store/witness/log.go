package witness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"farsnap/internal/base/durable"
)

const (
	recordHeaderBytes = 8 // a page's number and length
	wasteAllowedBytes = 1 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// pageLog is the first bytes of a file of pages, in which a later one replaces an earlier. What
// follows them doesn't count, and two files take turns, so a crash leaves the log as it was.
type pageLog struct {
	Turn  int    `json:"turn"` // which file, 1 or 2; 0 if there is none
	Bytes int    `json:"bytes"`
	Sum   uint32 `json:"sum"`
}

func logPath(dir string, turn int) string {
	return filepath.Join(dir, fmt.Sprint("witness-log-", turn))
}

func (l pageLog) read(dir string) (pages, error) {
	all, path := pages{}, logPath(dir, l.Turn)
	if l.Turn == 0 {
		return all, nil
	}
	var data []byte
	damaged, err := durable.Reread(context.Background(), func() (err error) { data, err = os.ReadFile(path); return err })
	if err != nil && !damaged {
		return nil, err
	} else if damaged || len(data) < l.Bytes || crc32.Checksum(data[:l.Bytes], castagnoli) != l.Sum {
		return nil, fmt.Errorf("%s is %w, or from another time than %s", path, durable.ErrDamaged, fileName)
	}
	for data = data[:l.Bytes]; len(data) > 0; {
		end := recordHeaderBytes + binary.LittleEndian.Uint32(data[4:])
		all[binary.LittleEndian.Uint32(data)], data = bytes.Clone(data[recordHeaderBytes:end]), data[end:]
	}
	return all.withoutEmpty(), nil
}

// wasteful lets a rewrite cost no more than the changes since the last.
func (l pageLog) wasteful(liveBytes int) bool { return l.Bytes > 2*liveBytes+wasteAllowedBytes }

// add returns the longer log, once that is synced.
func (l pageLog) add(dir string, more pages) (pageLog, error) {
	if l.Turn == 0 {
		return l.rewrite(dir, more)
	}
	return l.write(dir, 0, more)
}

// rewrite returns a log of only those pages, in the other file.
func (l pageLog) rewrite(dir string, all pages) (pageLog, error) {
	next, err := pageLog{Turn: 1 + l.Turn%2}.write(dir, os.O_CREATE|os.O_TRUNC, all)
	return next, cmp.Or(err, durable.SyncDir(dir))
}

func (l pageLog) write(dir string, flags int, more pages) (pageLog, error) {
	var data []byte
	for number, page := range more {
		data = append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(data, number), uint32(len(page))), page...)
	}
	f, err := os.OpenFile(logPath(dir, l.Turn), os.O_WRONLY|flags, 0o600)
	if err != nil {
		return l, err
	}
	_, err = f.WriteAt(data, int64(l.Bytes))
	return pageLog{l.Turn, l.Bytes + len(data), crc32.Update(l.Sum, castagnoli, data)}, cmp.Or(err, f.Sync(), f.Close())
}

// removeOthers frees the files that the log has replaced. One that stays costs only room.
func (l pageLog) removeOthers(dir string) {
	for _, path := range []string{logPath(dir, 1), logPath(dir, 2), basePath(dir, 0), basePath(dir, 1)} {
		if path != logPath(dir, l.Turn) {
			_ = os.Remove(path)
		}
	}
}
