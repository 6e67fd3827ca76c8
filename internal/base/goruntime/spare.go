package goruntime

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// spareProcessors leaves one idle beside a bulk job and the collector.
const spareProcessors = 2

var spared atomic.Int32

// KeepSpare gives the process more processors than cores. Only an idle one watches the network.
// While bulk work has them all, a request waits up to 10 ms for the runtime at each of its steps, where
// the kernel would give it a core at once. journal/first-seconds.md has the figures.
var KeepSpare = sync.OnceFunc(func() {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spareProcessors)
	spared.Store(spareProcessors)
})

// Cores is how many goroutines bulk work may keep busy.
func Cores() int { return runtime.GOMAXPROCS(0) - int(spared.Load()) }
