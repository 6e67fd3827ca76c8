package layer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/printable"
)

// One run at a time has a kept directory, so no order of writes is ever guessed. A run marks the directory before
// it copies that in, each save checks the mark, and the mark goes once the last save is on disk. All of that
// happens under the directory's lock. Time clears no mark, since a silent holder may have writes that exist nowhere else.

const (
	// markPatience is how long a start without a deadline waits for another run's mark to go.
	markPatience = time.Minute
	markInterval = 100 * time.Millisecond
	// releaseLimit ends a release that nobody waits for any more.
	releaseLimit = time.Hour
)

var errNotHolder = errors.New("the job's mark has gone from it, and other jobs may have had it since")

// Holder is the run that has a kept directory. The zero value is none.
type Holder struct {
	Layer  string    `json:"layer"`
	Worker string    `json:"worker"`
	Job    string    `json:"job,omitzero"` // the scheduler's id
	PID    int       `json:"pid,omitzero"` // of a `run` or `shell`
	Since  time.Time `json:"since"`
}

func (h Holder) String() string {
	who := fmt.Sprint("process ", h.PID)
	if h.Job != "" {
		who = fmt.Sprintf("Slurm job %.20s", h.Job)
	}
	return printable.Line(fmt.Sprintf("%s on %.64s (layer %.12s, since %s)", who, h.Worker, h.Layer, h.Since.Format(time.DateTime)))
}

func (l *layer) asHolder() Holder {
	h := Holder{Layer: l.id, PID: l.Process.PID, Since: l.Since}
	h.Worker, _ = os.Hostname() // It only helps people.
	if l.JobFile != "" {
		h.PID, h.Job = 0, strings.TrimSuffix(path.Base(l.JobFile), path.Ext(l.JobFile))
	}
	return h
}

// HolderOf reads a kept directory's mark. Only the directory's lock keeps the answer true.
func HolderOf(dir string) (h Holder, err error) {
	name := path.Join(dir, markFile)
	info, err := os.Lstat(name)
	if err == nil && info.Size() > 0 { // A start that was cut short leaves it empty.
		err = loadOwn(name, &h)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return Holder{}, nil
	}
	return h, err
}

// markIfFree returns the holder, which is self unless another has the directory.
func (k kept) markIfFree(self Holder) (Holder, error) {
	// A client of NFS remembers that a name was missing, until it tries to create it.
	file, err := k.root.OpenFile(markFile, os.O_RDONLY|os.O_CREATE|unix.O_NONBLOCK, 0o600)
	if err != nil {
		return Holder{}, err
	}
	file.Close()
	if holder, err := HolderOf("."); err != nil || holder.Layer != "" {
		return holder, err
	}
	return self, durable.Save(markFile, format, self)
}

// claim is what a start needs to get its directory.
type claim struct {
	Self     Holder
	Patience time.Duration
	Unsaved  []string // this worker's layers that wait for their user, whose marks aren't worth waiting for
}

// take marks the directory once it is free. The time behind another's copy doesn't count, since that ends by itself.
func (k *kept) take(dir string, c claim) error {
	for waited := time.Duration(0); ; waited += markInterval {
		holder, err := k.markIfFree(c.Self)
		switch {
		case err != nil:
			return err
		case holder.Layer == c.Self.Layer && waited == 0:
			return nil
		case holder.Layer == c.Self.Layer:
			return k.loadManifest()
		case slices.Contains(c.Unsaved, holder.Layer):
			return fmt.Errorf("it has none or only a part of an earlier job's writes; run `farsnap layers save %s` on the worker %q, or `farsnap layers discard %[1]s`",
				holder.Layer, c.Self.Worker)
		case waited >= c.Patience:
			return errHeld(dir, holder)
		}
		if err := k.flock(unix.LOCK_UN); err != nil {
			return err
		}
		time.Sleep(markInterval)
		if err := k.flock(unix.LOCK_EX); err != nil {
			return err
		}
	}
}

func errHeld(dir string, h Holder) error {
	return fmt.Errorf("it is in use by %v, and one job at a time can have it; wait for that job, or give jobs that run together --results. "+
		"If that job is over, run `farsnap layers save %.12s` on its worker. To go on without its writes, run `farsnap layers release %.12[2]s %q`", h, h.Layer, dir)
}

// Release clears a layer's mark from a kept directory, with this process's rights. It changes the working directory.
// It returns the holder that it has found, and leaves another layer's mark.
func Release(dir, id string) (Holder, error) {
	k, err := lockKept(dir)
	if err != nil {
		return Holder{}, err
	}
	defer k.lock.Close()
	holder, err := HolderOf(".")
	if err != nil || holder.Layer != id {
		return holder, err
	}
	return holder, cmp.Or(k.root.Remove(markFile), durable.SyncDir(ownDir))
}

type releaseOrder struct {
	Dir []byte
	ID  string
}

var releaser = defineTask("farsnap-release", func(o releaseOrder) (Holder, error) { return Release(string(o.Dir), o.ID) })

// letGo clears the layer's mark from a directory, and goes on with that if ctx ends first. A mark
// that stays loses nothing: the next job's refusal says how to clear it.
func (l *layer) letGo(ctx context.Context, dir []byte) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.Background(), releaseLimit)
		defer cancel()
		if err := releaser.run(ctx, releaseOrder{dir, l.id}, nil, new(l.user())); err != nil {
			slog.Info("a layer's directory may still have its mark", "layer", l.id, "error", err)
		}
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// letGoSoon is for the layer's own directory when that may hang.
func (l *layer) letGoSoon(patience time.Duration) {
	if l.isKept() {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		l.letGo(ctx, l.Keep)
	}
}
