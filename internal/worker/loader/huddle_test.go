package loader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/goruntime"
)

func TestALoaderKeepsToOneCoreWhileItNeedsNoMore(t *testing.T) {
	l, _ := sleeper(t)
	l.huddle.core.Store(goruntime.Anywhere)
	cores := func() (set unix.CPUSet) {
		require.NoError(t, unix.SchedGetaffinity(l.cmd.Process.Pid, &set))
		return set
	}
	all, now := cores(), time.Now()
	afterAnHour := func(atWork time.Duration) {
		now, l.huddle.used = now.Add(time.Hour), l.huddle.used-atWork
		l.review(now)
	}
	afterAnHour(0)
	require.Equal(t, goruntime.Anywhere, l.Core(), "its needs aren't yet known")

	afterAnHour(time.Minute)
	var one unix.CPUSet
	one.Set(l.Core())
	require.True(t, all.IsSet(l.Core()))
	require.Equal(t, one, cores())

	afterAnHour(40 * time.Minute)
	require.Equal(t, goruntime.Anywhere, l.Core())
	require.Equal(t, all, cores())

	l.listener = &listener{}
	afterAnHour(0)
	require.Equal(t, all, cores(), "a front's")
}
