package serve

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"farsnap/internal/base/printable"
	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/link"
)

const (
	// maxUnreadable bounds the failed reads that are remembered, and tried again at each Review.
	maxUnreadable = 64
	// waitShown is how long the status shows a read that failed in doubt. It is tried again sooner.
	waitShown = 3 * time.Second
)

// failures has the files that give jobs errors though their snapshot is held, so that the status names them.
type failures struct {
	mu         sync.Mutex
	unreadable map[tree.Stub]*readFailure
	waiting    *readFailure // the last that is tried again
	waitingAt  time.Time
}

// readFailure is the driver's refusal of a file that the catalog says is there.
type readFailure struct {
	snapshot tree.Snapshot
	link     tree.Link
	offset   int64
	began    time.Time
	err      error
	path     string // set once it is recorded
}

func (f *readFailure) Error() string { return f.err.Error() }

func (f *readFailure) Unwrap() error { return f.err }

// watchedReader reports the errors of a damaged disk. After ErrGone its user opens the
// stub again, which decides whether that is a failure.
type watchedReader struct {
	driver.Reader
	files    *Files
	stub     tree.Stub
	snapshot tree.Snapshot
	link     tree.Link
	audience access.Audience
}

// Audience implements link.Audienced.
func (r *watchedReader) Audience() access.Audience { return r.audience }

func (r *watchedReader) Data(offset int64) tree.Range { return driver.Data(r.Reader, offset) }

func (r *watchedReader) ReadAt(p []byte, offset int64) (int, error) {
	began := time.Now()
	n, err := r.Reader.ReadAt(p, offset)
	if driver.IsGone(err) {
		return n, err
	} else if n == len(p) {
		r.files.damage.mend(spot{r.stub, offset})
		return n, err
	}
	if err == nil || errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, r.files.judge(r.stub, &readFailure{snapshot: r.snapshot, link: r.link, offset: offset, began: began, err: err})
}

// judge records a readFailure for the status. It makes driver.ErrUnreadable of the errors
// of a damaged disk, once they have lasted while the snapshot itself could be seen.
func (f *Files) judge(stub tree.Stub, err error) error {
	failure, ok := errors.AsType[*readFailure](err)
	if !ok || errors.Is(err, context.Canceled) {
		return err
	}
	now, known, b := time.Now(), f.Holds(), &f.failed
	b.mu.Lock()
	if driver.IsDamage(err) || errors.Is(err, io.ErrUnexpectedEOF) {
		f.damage.passOver(stub, failure.snapshot.Number)
		// A file that is known to be damaged needn't wait again for each block.
		lasted := known.Seen.Sub(f.damage.note(spot{stub, failure.offset}, failure.began, now)) > driver.DamageLasts || b.unreadable[stub] != nil
		if lasted && known.Doubts[failure.snapshot.UUID] == nil {
			err = fmt.Errorf("%w: %w", driver.ErrUnreadable, err)
		}
	}
	final := driver.IsGone(err) || errors.Is(err, driver.ErrUnreadable)
	news := final && len(b.unreadable) < maxUnreadable || !final && now.Sub(b.waitingAt) > waitShown/3
	b.mu.Unlock()
	if !news {
		return err
	}
	failure.path = f.Index.Path(failure.snapshot, failure.link)
	b.mu.Lock()
	defer b.mu.Unlock()
	if !final {
		if now.Sub(b.waitingAt) > waitShown {
			slog.Warn("a read failed, and is tried again while its job waits", "path", failure.path, "error", err)
		}
		b.waiting, b.waitingAt = failure, now
	} else if b.unreadable == nil {
		b.unreadable = map[tree.Stub]*readFailure{stub: failure}
	} else if len(b.unreadable) < maxUnreadable {
		b.unreadable[stub] = failure
	}
	return err
}

// Review forgets the failures of files that read again, or are no longer held.
func (f *Files) Review(ctx context.Context) {
	f.failed.mu.Lock()
	unreadable := maps.Clone(f.failed.unreadable)
	f.failed.mu.Unlock()
	for stub, failure := range unreadable {
		if !f.stillFails(ctx, stub, max(failure.offset, 0)) {
			f.failed.mu.Lock()
			delete(f.failed.unreadable, stub)
			f.failed.mu.Unlock()
		}
	}
}

func (f *Files) stillFails(ctx context.Context, stub tree.Stub, offset int64) bool {
	file, err := f.openAmong(ctx, f.Index, f.Holds().Snapshots, stub)
	if err != nil {
		_, failed := errors.AsType[*readFailure](err)
		return failed
	}
	defer file.Close()
	data := make([]byte, min(block.Size, stub.Size-offset))
	n, _ := file.ReadAt(data, offset)
	return n < len(data)
}

// Problems names the files whose reads fail.
func (f *Files) Problems() (problems []*pb.Problem) {
	b, held := &f.failed, f.Holds().Snapshots
	b.mu.Lock()
	defer b.mu.Unlock()
	failures := slices.DeleteFunc(slices.Collect(maps.Values(b.unreadable)), func(f *readFailure) bool { return !held.Has(f.snapshot) })
	if len(failures) > 0 {
		slices.SortFunc(failures, func(a, b *readFailure) int { return strings.Compare(a.path, b.path) })
		var paths []string
		for _, f := range failures {
			paths = append(paths, f.path)
		}
		const what = "the source can't read files of a snapshot that it holds, so jobs get errors for them"
		problems = append(problems, &pb.Problem{
			What:   printable.Line(fmt.Sprintf("%s: %s; in snapshot %d, %v", what, printable.Paths(paths), failures[0].snapshot.Number, failures[0].err)),
			Public: what,
			Remedy: "if the snapshot was changed, take another and restart those jobs; otherwise check the source's disks",
		})
	}
	if f := b.waiting; time.Since(b.waitingAt) < waitShown {
		const what = "reads at the source are failing, and jobs wait while it tries again"
		problems = append(problems, &pb.Problem{
			What:   printable.Line(fmt.Sprintf("%s: %q in snapshot %d, %v", what, f.path, f.snapshot.Number, f.err)),
			Public: what,
			Remedy: "mend that at the source; to give those jobs errors instead, take a new snapshot and run `farsnap holds break` on that one",
		})
	}
	return problems
}

// HungProblems names the files whose reads hang.
func HungProblems(server *link.Server) []*pb.Problem {
	paths, longest := server.Hung(time.Now())
	if len(paths) == 0 {
		return nil
	}
	const what = "reads at the source hang, and jobs wait for those files"
	return []*pb.Problem{{
		What:   fmt.Sprintf("%s: %s, for up to %s", what, printable.Paths(paths), longest.Round(time.Second)),
		Public: what,
		Remedy: "at the source, mend the disk or file server that has them; the reads then go on",
	}}
}
