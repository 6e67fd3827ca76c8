package source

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
	"farsnap/internal/catalog"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

const (
	// maxUnreadable bounds the failed reads that are remembered, and tried again each round.
	maxUnreadable = 64
	// maxOmittedNames bounds the search for files with omitted xattrs.
	maxOmittedNames = 100_000
	// waitShown is how long the status shows a read that failed in doubt. It is tried again sooner.
	waitShown = 3 * time.Second
	// namedFiles is how many files one problem names.
	namedFiles = 3
	// namedBytes keeps a user's deep path from making the report too large to send.
	namedBytes = 4096
)

// badFiles has the files that give jobs errors though their snapshot is held, so that
// the status names them. Its lock comes after daemon.mu.
type badFiles struct {
	mu         sync.Mutex
	unreadable map[tree.Stub]*readFailure
	damage     damage
	waiting    *readFailure // the last that is tried again
	waitingAt  time.Time
	omitted    []string // paths in the newest snapshot: one more than namedFiles at most
	unlisted   []string // likewise
	gaps       []string // likewise
}

// readFailure is the driver's refusal of a file that the catalog says is there.
type readFailure struct {
	snapshot tree.Snapshot
	link     tree.Link
	offset   int64
	err      error
	path     string // set once it is recorded
}

func (f *readFailure) Error() string { return f.err.Error() }
func (f *readFailure) Unwrap() error { return f.err }

// watchedReader reports the errors of a damaged disk. After ErrGone its user opens the
// stub again, which decides whether that is a failure.
type watchedReader struct {
	driver.Reader
	daemon   *daemon
	stub     tree.Stub
	snapshot tree.Snapshot
	link     tree.Link
}

func (r *watchedReader) Data(offset int64) tree.Range { return driver.Data(r.Reader, offset) }

func (r *watchedReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.Reader.ReadAt(p, offset)
	if isLoss(err) {
		return n, err
	} else if n == len(p) {
		r.daemon.bad.damage.mend(spot{r.stub, offset})
		return n, err
	}
	if err == nil || errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, r.daemon.judge(r.stub, &readFailure{snapshot: r.snapshot, link: r.link, offset: offset, err: err})
}

// judge records a readFailure for the status. It makes driver.ErrUnreadable of the errors
// of a damaged disk, once they have lasted while the snapshot itself could be seen.
func (s *daemon) judge(stub tree.Stub, err error) error {
	failure, ok := errors.AsType[*readFailure](err)
	if !ok || errors.Is(err, context.Canceled) {
		return err
	}
	now, known, b := time.Now(), s.readable.Load(), &s.bad
	b.mu.Lock()
	if driver.IsDamage(err) || errors.Is(err, io.ErrUnexpectedEOF) {
		b.damage.passOver(stub, failure.snapshot.Number)
		// A file that is known to be damaged needn't wait again for each block.
		lasted := known.seen.Sub(b.damage.note(spot{stub, failure.offset}, now)) > patience || b.unreadable[stub] != nil
		if lasted && known.doubts[failure.snapshot.UUID] == nil {
			err = fmt.Errorf("%w: %w", driver.ErrUnreadable, err)
		}
	}
	final := isLoss(err) || errors.Is(err, driver.ErrUnreadable)
	news := final && len(b.unreadable) < maxUnreadable || !final && now.Sub(b.waitingAt) > waitShown/3
	b.mu.Unlock()
	if !news {
		return err
	}
	failure.path = s.pathsOf(failure.snapshot, []tree.Link{failure.link})[0]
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

// reviewBadFiles forgets the files that read again or are no longer held, and lists
// those whose xattrs the newest snapshot omits and the directories that it couldn't list.
func (s *daemon) reviewBadFiles(ctx context.Context) error {
	s.bad.mu.Lock()
	unreadable := maps.Clone(s.bad.unreadable)
	s.bad.mu.Unlock()
	for stub, failure := range unreadable {
		if !s.stillFails(ctx, stub, max(failure.offset, 0)) {
			s.bad.mu.Lock()
			delete(s.bad.unreadable, stub)
			s.bad.mu.Unlock()
		}
	}
	omitted, err := s.findMarked((*catalog.Reader).Omitted)
	unlisted, failed := s.findMarked((*catalog.Reader).Unlisted)
	gaps, gapsErr := s.findMarked((*catalog.Reader).Gaps)
	if err = errors.Join(err, failed, gapsErr); err == nil {
		s.bad.mu.Lock()
		defer s.bad.mu.Unlock()
		s.bad.omitted, s.bad.unlisted, s.bad.gaps = omitted, unlisted, gaps
	}
	return err
}

func (s *daemon) stillFails(ctx context.Context, stub tree.Stub, offset int64) bool {
	file, err := s.openAmong(ctx, s.catalog, s.readable.Load().snapshots, stub)
	if err != nil {
		_, failed := errors.AsType[*readFailure](err)
		return failed
	}
	defer file.Close()
	data := make([]byte, min(block.Size, stub.Size-offset))
	n, _ := file.ReadAt(data, offset)
	return n < len(data)
}

func (s *daemon) findMarked(each func(*catalog.Reader, func(tree.Entry) bool) error) ([]string, error) {
	newest := s.catalog.Newest()
	if newest.Number == 0 {
		return nil, nil
	}
	r, err := s.catalog.At(newest.Version())
	if err != nil {
		return nil, err
	}
	var links []tree.Link
	seen, names := map[tree.Ino]bool{}, 0
	err = each(r, func(e tree.Entry) bool {
		if !seen[e.Ino] {
			seen[e.Ino], links = true, append(links, e.Link)
		}
		names++
		return len(links) <= namedFiles && names < maxOmittedNames
	})
	r.Close()
	paths := s.pathsOf(newest, links)
	for i, path := range paths {
		paths[i] = path[:min(len(path), namedBytes)]
	}
	return paths, err
}

func (b *badFiles) problems(held tree.History) (problems []*pb.Problem) {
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
			What:   printable.Line(fmt.Sprintf("%s: %s; in snapshot %d, %v", what, namePaths(paths), failures[0].snapshot.Number, failures[0].err)),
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
	if len(b.omitted) > 0 {
		const what = "some files' extended attributes can't be read or are too large to replicate, so asking for them gives an error"
		problems = append(problems, &pb.Problem{
			What:   fmt.Sprintf("%s: %s", what, namePaths(b.omitted)),
			Public: what,
			Remedy: "at the source, remove attributes that getfattr can't read, or some attributes or hard links: a file may have 4 KiB, and 3 MiB more shared among its names",
		})
	}
	if len(b.unlisted) > 0 {
		const what = "the source can't read some directories of its newest snapshot, so jobs get errors in them"
		problems = append(problems, &pb.Problem{
			What:   fmt.Sprintf("%s: %s", what, namePaths(b.unlisted)),
			Public: what,
			Remedy: "at the source, repair or restore them, or let the source read them; each new snapshot tries them again",
		})
	}
	if len(b.gaps) > 0 {
		problems = append(problems, &pb.Problem{What: driver.GapProblem + ": " + namePaths(b.gaps), Public: driver.GapProblem, Remedy: driver.GapRemedy})
	}
	return problems
}

func namePaths(paths []string) string {
	if len(paths) > namedFiles {
		return quoteFew(paths[:namedFiles]) + " and others"
	}
	return quoteFew(paths)
}
