package fusefs

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/reader/view"
)

// newTimedRig counts the requests that have waited out the whole timeout.
func newTimedRig(t *testing.T) (r *rig, v *fakeView, timeouts *atomic.Int32) {
	r, v = newColdRig(t)
	v.timeout, timeouts = 500*time.Millisecond, new(atomic.Int32)
	stalled := v.before
	v.before = func(ctx context.Context, name string) error {
		err := stalled(ctx, name)
		if err == view.ErrTimeout { //nolint:errorlint // It isn't wrapped.
			timeouts.Add(1)
		}
		return err
	}
	go r.fs.Serve(r.device)
	return r, v, timeouts
}

func TestMappersOfOnePageShareTheirTimeouts(t *testing.T) {
	t.Run("touching it", func(t *testing.T) { failMappers(t, "page[0]") })
	t.Run("in a system call", func(t *testing.T) { failMappers(t, "os.write(os.memfd_create('copy'), page)") })
}

func failMappers(t *testing.T, access string) {
	testenv.NeedPrograms(t, "python3")
	const mappers = 24
	r, _, timeouts := newTimedRig(t)
	script := `import mmap, os, resource, signal, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
page, mappers = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 1, prot=mmap.PROT_READ), range(int(sys.argv[2]))
wait, start = os.pipe()
for _ in mappers:
    if os.fork() == 0:
        os.close(start)
        os.read(wait, 1)
        try:
            eval(sys.argv[3])
        except OSError:
            os.kill(os.getpid(), signal.SIGBUS)
        os._exit(0)
os.close(start)
print(sum(os.WTERMSIG(os.wait()[1]) == signal.SIGBUS for _ in mappers))`
	p := r.start("python3", "-c", script, r.top+"/cold0", fmt.Sprint(mappers), access)
	<-p.done
	assert.Equal(t, fmt.Sprintln(mappers), p.output.String())
	assert.Less(t, int(timeouts.Load()), mappers)
}

func TestReadersOfOnePageShareTheirTimeouts(t *testing.T) {
	const readers = 24
	r, v, timeouts := newTimedRig(t)
	file := r.open("cold0", 0)
	var reading sync.WaitGroup
	for range readers {
		reading.Go(func() {
			began := time.Now()
			_, err := unix.Pread(file, make([]byte, 1), 0)
			assert.ErrorIs(t, err, unix.EIO)
			assert.GreaterOrEqual(t, time.Since(began), v.timeout)
		})
	}
	reading.Wait()
	assert.Less(t, int(timeouts.Load()), readers*3/4)
}

func TestAReadThatIsTriedAgainAfterSignalsHasItsOwnTimeout(t *testing.T) {
	r, v := newColdRig(t)
	v.timeout = 200 * time.Millisecond
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	reader, stalled := unix.Gettid(), v.before
	v.before = func(ctx context.Context, name string) error {
		if strings.HasPrefix(name, "read") {
			assert.NoError(t, unix.Tgkill(os.Getpid(), reader, unix.SIGURG))
		}
		return stalled(ctx, name)
	}
	go r.fs.Serve(r.device)
	file, room := r.open("cold0", 0), make([]byte, 1)
	for range 4 {
		began := time.Now()
		_, err := unix.Pread(file, room, 0)
		require.ErrorIs(t, err, unix.EIO)
		require.GreaterOrEqual(t, time.Since(began), v.timeout)
	}
}

func TestAFaultAmidSignalsEndsOnceThePinHas(t *testing.T) {
	for _, period := range []time.Duration{50 * time.Millisecond, 2 * time.Millisecond, 100 * time.Microsecond} {
		t.Run(period.String(), func(t *testing.T) { faultAmidSignals(t, period) })
	}
}

func faultAmidSignals(t *testing.T, period time.Duration) {
	testenv.NeedPrograms(t, "python3")
	r, v := newColdRig(t)
	v.before = func(ctx context.Context, name string) error {
		if !strings.HasPrefix(name, "read") {
			return nil
		}
		select {
		case <-ctx.Done():
		case <-time.After(300 * time.Millisecond): // for the source's answer
		}
		return view.ErrStale
	}
	go r.fs.Serve(r.device)
	p := r.start("python3", "-c", `import mmap, os, resource, signal, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
page = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 1, prot=mmap.PROT_READ)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, float(sys.argv[2]), float(sys.argv[2]))
page[0]`, r.top+"/cold0", fmt.Sprint(period.Seconds()))
	r.await(p)
	assert.Equal(t, "signal: bus error", p.ProcessState.String())
}
