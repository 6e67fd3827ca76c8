package zfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// event is a change to a dataset or snapshot, as `zpool history -i` shows it. ZFS logs it in the
// transaction that makes it.
type event struct {
	txg, object  uint64
	kind, detail string
	// name leaves out the pool's, which an import can change.
	name string
}

// gap stands for the events, of any transaction, that were in a damaged part of the history.
var gap = event{txg: math.MaxUint64, kind: "gap"}

// inPool takes the pool's name off a dataset's or a snapshot's.
func inPool(name string) string {
	return name[strings.IndexAny(name+"/", "/@"):]
}

func (e event) ofSnapshot() bool { return strings.Contains(e.name, "@") }

// covers reports whether a dataset or snapshot is the event's own, or below that.
func (e event) covers(name string) bool {
	return inPool(name) == e.name || atOrBelow(inPool(strings.Split(name, "@")[0]), e.name)
}

// newName is for the rename of a dataset.
func (e event) newName() string { return inPool(strings.TrimPrefix(e.detail, "-> ")) }

// eventLog reads the pool's history. That is a ring of up to 1 GiB, which can only be read
// forwards from a record's start, so it remembers where some records start.
type eventLog struct {
	pool  pool
	marks []mark // in order
}

// mark is an offset before which no event is of a later transaction than txg.
type mark struct{ offset, txg uint64 }

const (
	markSpacing = 64 << 10
	maxMarks    = 2 * (1 << 30) / markSpacing
	// maxRecord is far more than a request to ZFS can be.
	maxRecord = 1 << 28
	// damageStep is how far a read moves on after an error.
	damageStep = 4 << 10
	// recordStart follows a record's length: the header of a list in the native encoding, little-endian, with unique
	// names. No text in a record can pass for it, since that has no NULs.
	recordStart = "\x00\x01\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00"
)

// since shows the events of a transaction and of all later ones, as far as the ring still has them.
func (l *eventLog) since(ctx context.Context, txg uint64, visit func(event)) error {
	from := mark{}
	for _, m := range l.marks {
		if m.txg < txg {
			from = m
		}
	}
	_, err := l.after(ctx, from, func(e event) {
		if e.txg >= txg {
			visit(e)
		}
	})
	return err
}

// end returns the place of the next event.
func (l *eventLog) end(ctx context.Context) (mark, error) {
	return l.after(ctx, l.lastMark(), func(event) {})
}

func (l *eventLog) lastMark() mark {
	if len(l.marks) == 0 {
		return mark{}
	}
	return l.marks[len(l.marks)-1]
}

// forget is for a history that may have been rewound with its pool.
func (l *eventLog) forget() { l.marks = nil }

// after shows the events from a place on, and returns the place of the next.
func (l *eventLog) after(ctx context.Context, at mark, visit func(event)) (mark, error) {
	var rest []byte // from at.offset
	for buffer := make([]byte, 128<<10); ctx.Err() == nil; {
		want := at.offset + uint64(len(rest))
		read, offset, err := l.pool.history(l.pool.name, want, buffer)
		if isDamage(err) {
			visit(gap)
			if at.offset, err = l.pastDamage(ctx, want, buffer, err); err == nil {
				rest = nil
				continue
			}
		} else if err == nil && len(read) == 0 {
			return at, nil
		} else if offset != want {
			at.offset, rest = offset, nil
		}
		// A record is its length and a packed list.
		for rest = append(rest, read...); err == nil && len(rest) >= 8; {
			size := le.Uint64(rest)
			if size == 0 || size > maxRecord {
				err = errors.New("it has a malformed record")
			}
			if err != nil || size > uint64(len(rest)-8) {
				break
			}
			if e, ok := parseEvent(rest[8 : 8+size]); ok {
				at.txg = max(at.txg, e.txg)
				visit(e)
			}
			at.offset, rest = at.offset+8+size, rest[8+size:]
			l.note(at)
		}
		if err != nil {
			l.forget()
			return at, fmt.Errorf("read the history of %s: %w", l.pool.name, err)
		}
	}
	return at, ctx.Err()
}

// pastDamage returns where a record starts after an offset that gave that error.
func (l *eventLog) pastDamage(ctx context.Context, offset uint64, buffer []byte, damage error) (uint64, error) {
	for offset += damageStep; ctx.Err() == nil; offset += damageStep {
		read, from, err := l.pool.history(l.pool.name, offset, buffer)
		if isDamage(err) {
			continue
		} else if err != nil || len(read) <= 8 {
			return offset, cmp.Or(err, damage)
		}
		if i := bytes.Index(read[8:], []byte(recordStart)); i >= 0 {
			return from + uint64(i), nil
		}
	}
	return offset, ctx.Err()
}

func (l *eventLog) note(at mark) {
	if at.offset < l.lastMark().offset+markSpacing {
		return
	}
	if l.marks = append(l.marks, at); len(l.marks) > maxMarks {
		l.marks = slices.Delete(l.marks, 0, maxMarks/2)
	}
}

// parseEvent passes over the records of commands, and of the pool itself.
func parseEvent(record []byte) (event, bool) {
	values := unpack(record)
	txg, object := values["history txg"], values["dsid"]
	if len(txg) != 8 || len(object) != 8 {
		return event{}, false
	}
	text := func(name string) string { return unix.ByteSliceToString(values[name]) }
	return event{
		txg: native.Uint64(txg), object: native.Uint64(object),
		kind: text("internal_name"), detail: text("history internal str"), name: inPool(text("dsname")),
	}, true
}
