package testenv

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

// Racing reports whether this program has the race detector.
func Racing() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

var bubbles struct {
	sync.Mutex
	running, procsBefore int
}

// Synctest is synctest.Test, on one core under the race detector. In Go 1.26 all of a bubble's
// timers share one of the detector's contexts, and a timer that is already due runs on its
// caller's thread. Two that run at once crash the process.
func Synctest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if Racing() {
		bubbles.Lock()
		bubbles.running++
		if bubbles.running == 1 {
			bubbles.procsBefore = runtime.GOMAXPROCS(1)
		}
		bubbles.Unlock()
		defer func() {
			bubbles.Lock()
			defer bubbles.Unlock()
			bubbles.running--
			if bubbles.running == 0 {
				runtime.GOMAXPROCS(bubbles.procsBefore)
			}
		}()
	}
	synctest.Test(t, test)
}
