package fusefs

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/testenv"
)

func TestAPipesReaderCanBeKilledBehindASplice(t *testing.T) {
	testenv.NeedPrograms(t, "python3")
	for name, delay := range map[string]string{"that came later": "0", "that came first": "1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, _ := newColdRig(t)
			go r.fs.Serve(r.device)
			p := r.start("python3", "-c", `import os, sys, threading, time
f, (out, into) = os.open(sys.argv[1], os.O_RDONLY), os.pipe()
reader = os.fork()
if reader == 0:
    time.sleep(int(sys.argv[2]))
    os.read(out, 1)
os.close(out)
time.sleep(0.5)
threading.excepthook = id
threading.Thread(target=os.splice, args=[f, into, 1]).start()
time.sleep(1)
os.kill(reader, 9)
os.wait()
os._exit(0)`, r.top+"/cold0", delay)
			assert.Empty(t, r.await(p))
		})
	}
}
