package layer

import (
	"encoding/json"
	"os"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/worker/mounts"
)

// tellingKernel reports the writes beneath an overlay.
const tellingKernel = 6_005

// testimony says when each name in a layer was last made, renamed or removed, and when each file was written and restyled.
// It lacks nothing between Since and Until, so the zero value vouches for nothing.
type testimony struct {
	Since, Until int64
	Events       map[uint64]event // by nameKey
}

type event struct {
	span
	Vacated span `json:",omitzero"` // when the name lost what it first had
	Mkdir   bool `json:",omitzero"`
	Sure    bool `json:",omitzero"` // The directory is known to have had another style before.
	left    bool // The name was removed or renamed, and may have gone.
}

// These stand for a name, for what has happened to a file or directory itself.
const ownContents, ownStyle = "", "."

func nameKey(dir unix.FileHandle, name string) uint64 {
	if dir == (unix.FileHandle{}) {
		return 0
	}
	return xxh3.HashStringSeed(name, xxh3.Hash(dir.Bytes()))
}

// narrow improves the bounds of a name's last change.
func (t testimony) narrow(key uint64, bounds span) span {
	last, heard := t.Events[key]
	at := last.before(bounds.To).andThen(moment(bounds.From))
	if !heard || bounds.To >= t.Until {
		at.To = bounds.To
	}
	return at
}

// written narrows the span in which a file got its contents and its name.
func (t testimony) written(key uint64, e found, isNew bool, bounds span) span {
	if mtime := time.Unix(e.Stat.Mtim.Unix()); mtime.After(time.Unix(0, bounds.From)) && !mtime.After(time.Unix(0, bounds.To)) {
		bounds.From = mtime.UnixNano()
	}
	if e.Mode.IsRegular() && kernel < tellingKernel {
		return bounds
	}
	own := nameKey(e.handle, ownContents)
	if !isNew {
		return t.narrow(own, bounds)
	}
	return t.narrow(key, bounds).andThen(t.Events[own].before(bounds.To))
}

var kernel = mounts.Version(mounts.Release())

// isMade reports whether a directory has surely been at its name since its mkdir.
func (t testimony) isMade(key uint64, by int64) bool { return t.Events[key].Mkdir && by < t.Until }

// vacated narrows the span in which a name lost what it had before a new entry, which took it in that span.
func (t testimony) vacated(key uint64, taken span, seen int64) span {
	last, heard := t.Events[key]
	if !heard || taken.To >= t.Until {
		return span{To: taken.To}
	}
	at := last.Vacated.before(taken.To)
	if t.Since > seen {
		at.From = 0
	}
	return at
}

// styled narrows the span in which the directory at a name got its style. One that was made with that counts from the span's start.
func (t testimony) styled(key uint64, dir found, bounds span) span {
	own := nameKey(dir.handle, ownStyle)
	last, heard := t.Events[own]
	isWhole := t.Since <= bounds.From || t.Events[key].Mkdir
	switch {
	case heard && (isWhole || last.Sure):
		return t.narrow(own, bounds)
	case heard || bounds.To >= t.Until:
		return bounds
	case isWhole:
		return moment(bounds.From)
	}
	return bounds.before(t.Since)
}

// hearing returns a socket on which a task gets a testimony for each byte that it sends.
func (w *witness) hearing() (*os.File, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	go func() {
		ours := os.NewFile(uintptr(pair[0]), "hearing")
		defer ours.Close()
		for _, err := ours.Read([]byte{0}); err == nil; _, err = ours.Read([]byte{0}) {
			_ = json.NewEncoder(ours).Encode(w.testify()) // The next read fails too.
		}
	}()
	return os.NewFile(uintptr(pair[1]), "hearing"), nil
}

func askWitness(hearing *os.File) (t testimony, _ error) {
	if _, err := hearing.Write([]byte{0}); err != nil {
		return t, err
	}
	err := json.NewDecoder(hearing).Decode(&t)
	return t, err
}
