package fusefs

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
)

func TestAFatalSignalAfterACaughtOneEndsAWaitForAPage(t *testing.T) {
	testenv.NeedPrograms(t, "python3")
	for name, read := range map[string]string{"read": "f.read()", "mapping": "mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)[:]"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, v := newColdRig(t)
			go r.fs.Serve(r.device)
			script := "import mmap, signal, sys; signal.signal(signal.SIGUSR1, print); f = open(sys.argv[1], 'rb'); print(len(" + read + "))"
			waiter := func() *process {
				p := r.start("python3", "-c", script, r.top+"/cold0")
				require.Eventually(t, func() bool {
					file, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/3", p.Process.Pid))
					place := thread(p.Process.Pid).channel()
					sleeps := thread(p.Process.Pid).waitsForPage() || strings.HasPrefix(place, "request_wait_answer")
					return strings.HasSuffix(file, "/cold0") && sleeps && v.waiting.Load() > 0
				}, soon, tick)
				return p
			}
			end := func(p *process) string {
				require.NoError(t, p.Process.Signal(unix.SIGUSR1))
				require.NoError(t, p.Process.Signal(unix.SIGTERM))
				r.await(p)
				return p.ProcessState.String()
			}
			assert.Equal(t, "signal: terminated", end(waiter()))
			v.awaitWaiting(t, 0)

			survivor := waiter() // Once read-ahead has failed, a reader's own request holds the page.
			// The kernel acts on SIGTERM itself if that finds the thread running.
			assert.Contains(t, []string{"signal: killed", "signal: terminated"}, end(waiter()))
			close(v.healed)
			assert.Equal(t, fmt.Sprintln(coldSize), r.await(survivor))
		})
	}
}
