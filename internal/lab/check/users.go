package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/client"
	"farsnap/internal/rpc/pb"
)

// The checker speaks for ordinary users as their agent would.
var (
	bystander = &pb.Owner{Uid: 60001, User: "bystander"}
	intruder  = &pb.Owner{Uid: 60002, User: "intruder"}
	hoarder   = &pb.Owner{Uid: 60003, User: "hoarder"} // who has no pins left for intruding
)

const (
	// hostileTree has the file with huge xattrs. Walks leave it out.
	hostileTree = "hostile"
	hostileFile = hostileTree + "/xattrs"

	abandonedReads = 3000
	abandonAfter   = 200 * time.Millisecond
)

func (r *rig) noteIntrusion(format string, args ...any) {
	r.say("  "+format, args...)
	r.record.note(event{Kind: intruded, Who: "a user", What: fmt.Sprintf(format, args...)})
}

func (r *rig) pinAs(ctx context.Context, user *pb.Owner, name string, sharing pb.Sharing) (*pb.Pin, error) {
	reply, err := r.site.Control().Pin(ctx, &pb.PinRequest{Id: uuid.NewString(), Name: name, Subtree: []byte(smallTree), Owner: user, Sharing: sharing})
	return reply.GetPin(), err
}

// takeAllPins has one user make pins until refused. Another must still get one. The pins are
// left to lapse, so that other faults meet them.
func (r *rig) takeAllPins(ctx context.Context, _ string) (func() error, error) {
	const callers = 64
	ctx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	var taking errgroup.Group
	var taken atomic.Int64
	for range callers {
		taking.Go(func() error {
			for ; ; taken.Add(1) {
				if _, err := r.pinAs(ctx, hoarder, "", pb.Sharing_SHARING_UNSET); err != nil {
					return err
				}
			}
		})
	}
	if err := taking.Wait(); status.Code(err) != codes.ResourceExhausted {
		return nil, void(fmt.Errorf("after %d pins: %w", taken.Load(), err))
	}
	r.say("  refused after %d pins", taken.Load())
	if _, err := r.pinAs(ctx, bystander, "", pb.Sharing_SHARING_UNSET); err != nil {
		r.noteIntrusion("took %d pins, and another user got none: %v", taken.Load(), err)
	}
	return nil, nil
}

// takeOthersPin has one user take a name before another does, and then try every way to join,
// share or end the other's pin.
func (r *rig) takeOthersPin(ctx context.Context, _ string) (func() error, error) {
	ctx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	name := fmt.Sprint("job-", time.Now().UnixNano())
	squatted, err := r.pinAs(ctx, intruder, name, pb.Sharing_SHARING_SHARED)
	if err != nil {
		return nil, void(err)
	}
	full := pb.FullName(bystander.Uid, name)
	if _, err := r.pinAs(ctx, intruder, full, pb.Sharing_SHARING_UNSET); err == nil {
		r.noteIntrusion("made the pin %s", full)
	}
	pin, err := r.pinAs(ctx, bystander, name, pb.Sharing_SHARING_UNSET)
	if err != nil || pin.Id == squatted.Id {
		r.noteIntrusion("took the name %s, and another user got no pin of their own by it (error: %v)", name, err)
		return nil, nil
	}
	for _, sharing := range []pb.Sharing{pb.Sharing_SHARING_UNSET, pb.Sharing_SHARING_SHARED} {
		if _, err := r.pinAs(ctx, intruder, full, sharing); err == nil {
			r.noteIntrusion("joined the private pin %s", full)
		}
	}
	for _, request := range []*pb.UnpinRequest{
		{Name: full}, {Id: pin.Id}, {Id: pin.Id, Withdraw: true}, {Ids: []string{squatted.Id, pin.Id}}, {Name: name}, {Name: name},
	} {
		request.Caller = intruder
		_, _ = r.site.Control().Unpin(ctx, request) // What counts is the effect.
	}
	if again, err := r.pinAs(ctx, bystander, name, pb.Sharing_SHARING_UNSET); err != nil || again.Id != pin.Id || again.Shared() {
		r.noteIntrusion("ended or shared the pin %s (error: %v)", full, err)
	}
	return nil, nil
}

// hugeXattrs gives a file with many names more xattrs than a catalog takes. A snapshot with
// it must still arrive, and the file must read.
func (r *rig) hugeXattrs(ctx context.Context, _ string) (func() error, error) {
	const xattrs, xattrSize, links = 400, 12 << 10, 100
	dir, path := filepath.Join(r.live, hostileTree), filepath.Join(r.live, hostileFile)
	err := errors.Join(os.Mkdir(dir, 0o755), os.WriteFile(path, []byte(uuid.NewString()), 0o644))
	for i := 0; i < xattrs && err == nil; i++ {
		err = unix.Setxattr(path, fmt.Sprint("user.", i), []byte(strings.Repeat("x", xattrSize)), 0)
	}
	for i := 0; i < links && err == nil; i++ {
		err = os.Link(path, fmt.Sprint(path, i))
	}
	if err != nil {
		return nil, err
	}
	w := r.newProbe()
	if err := r.await(ctx, healTimeout, func(ctx context.Context) error {
		err := errors.New("no snapshot has all of the file")
		r.visit(ctx, w, &viewEntry{}, func() {
			if _, missing := w.subject.stat(fmt.Sprint(hostileFile, links-1)); missing == nil {
				w.ask(question{Verb: read, Path: hostileFile})
				err = nil
			}
		})
		return err
	}); err != nil {
		r.noteIntrusion("stopped replication with huge xattrs: %v", err)
	}
	return func() error { return os.RemoveAll(dir) }, nil
}

// abandonReads has one job give up thousands of cold reads of the largest file while the link is cut,
// through the library and as a mount's read-ahead. Another must still read what is hydrated, on the same worker.
func (r *rig) abandonReads(ctx context.Context, _ string) (func() error, error) {
	pin := fmt.Sprint("abandon-", time.Now().UnixNano())
	var files []file
	w := r.newProbe()
	r.visit(ctx, w, &viewEntry{Pin: pin}, func() { files = w.files(".") })
	if len(files) == 0 {
		return nil, void(errors.New("no file could be listed"))
	}
	cold := slices.MaxFunc(files, func(a, b file) int { return cmp.Compare(a.size, b.size) })
	reads, heal, err := r.readThenCut(ctx, pin)
	if err = errors.Join(err, r.evict(ctx, pin, cold.path)); err != nil {
		return nil, err
	}
	reads = slices.DeleteFunc(reads, func(q question) bool { return slices.Contains(files, file{q.Path, cold.size}) }) // by any name

	// The intruder's views aren't recorded, since nobody waits for their answers.
	opening, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	s, closeLibrary, err := openLibrary(opening, r.worker, &viewEntry{Timeout: abandonAfter, Pin: pin + "-intruder"})
	defer r.unpin(ctx, pin+"-intruder")
	defer closeLibrary()
	if err != nil {
		return heal, void(err)
	}
	var timedOut atomic.Int64
	r.scatter(cold, func(path string, offset int64) {
		if _, err := s.read(path, make([]byte, 1), offset); errors.Is(err, client.ErrTimeout) {
			timedOut.Add(1)
		}
	})
	r.say("  gave up %d reads", timedOut.Load())
	if timedOut.Load() < abandonedReads/2 {
		return heal, void(errors.New("too few reads were cold"))
	}
	if r.leftOut[mounts] == "" {
		s, unmount, err := openMount(opening, r.worker, &viewEntry{Pin: pin + "-intruder"})
		defer unmount()
		if err != nil {
			return heal, void(err)
		}
		r.scatter(cold, s.(mounted).willNeed)
		if err := r.reread(ctx, &viewEntry{Pin: pin, Mount: true, Bystander: true}, reads); err != nil {
			return heal, err
		}
	}
	return heal, r.reread(ctx, &viewEntry{Pin: pin, Bystander: true}, reads)
}

// scatter calls read for thousands of places in a file, a few hundred at a time.
func (r *rig) scatter(f file, read func(path string, offset int64)) {
	const atOnce = 500
	var reading errgroup.Group
	reading.SetLimit(atOnce)
	for range abandonedReads {
		offset := r.rand.Int64N(f.size)
		reading.Go(func() error { read(f.path, offset); return nil })
	}
	_ = reading.Wait() // never fails
}

// willNeed has the kernel read a page ahead, for which nobody waits.
func (d directory) willNeed(path string, offset int64) {
	if fd, err := unix.Open(string(d)+"/"+path, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		_ = unix.Fadvise(fd, offset, 1, unix.FADV_WILLNEED) // It is only advice.
		unix.Close(fd)
	}
}
