package layer

import (
	"encoding/binary"
	"os"
	"time"
)

const (
	renameSize = 16 // of a record in renamesFile: a nameKey, and when that name was renamed
	maxQueued  = 4096
)

// renameLog tells the next agent's witness of a layer's renames, since a path that is moved away and back may show no trace of them.
// It drops what it can't write, and that witness then knows less, but nothing wrong. It needs no sync, since a power cut ends the job.
type renameLog struct {
	queue chan rename // A slow disk must not delay the listener, which dates events by their arrival.
	done  chan struct{}
}

// rename without a key says that a copy has dated all those before its time.
type rename struct {
	key uint64
	at  int64
}

// openRenames also returns what earlier witnesses have logged. Each of those names may have changed again until now.
func openRenames(path string) (renameLog, map[uint64]event) {
	records, _ := os.ReadFile(path) // A new layer has none.
	heard, now, size := map[uint64]event{}, time.Now().UnixNano(), len(records)-len(records)%renameSize
	for i := 0; i < size; i += renameSize {
		at := span{From: int64(binary.LittleEndian.Uint64(records[i+8:])), To: now}
		heard[binary.LittleEndian.Uint64(records[i:])] = event{span: at.before(now), Vacated: span{To: now}, left: true}
	}
	r := renameLog{make(chan rename, maxQueued), make(chan struct{})}
	go r.write(path, int64(size), now)
	return r, heard
}

func (r renameLog) add(key uint64, at int64) {
	select {
	case r.queue <- rename{key, at}:
	default:
	}
}

func (r renameLog) forget(before int64) { r.add(0, before) }

func (r renameLog) close() {
	close(r.queue)
	<-r.done
}

func (r renameLog) write(path string, size, last int64) {
	defer close(r.done)
	var records []byte
	for next := range r.queue {
		if next.key != 0 {
			records, last = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(records, next.key), uint64(next.at)), next.at
		} else if last < next.at && size > 0 && os.Remove(path) == nil {
			records, size = nil, 0
		}
		if len(records) == 0 || len(r.queue) > 0 && len(records) < maxQueued*renameSize {
			continue
		}
		if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			if size < maxHeard*renameSize {
				written, _ := file.WriteAt(records, size)
				size += int64(written - written%renameSize)
			}
			file.Close()
		}
		records = nil
	}
}
