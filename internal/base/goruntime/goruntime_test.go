package goruntime

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const soon, tick = time.Minute, time.Millisecond

func TestReadWaitsThroughACollection(t *testing.T) {
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	thread, got := make(chan int), make(chan string)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		thread <- unix.Gettid()
		p := make([]byte, 8)
		n, _ := Read(uintptr(pipe[0]), p)
		got <- string(p[:n])
	}()
	reader := strconv.Itoa(<-thread)
	require.Eventually(t, func() bool {
		place, _ := os.ReadFile("/proc/self/task/" + reader + "/wchan")
		return strings.Contains(string(place), "pipe")
	}, soon, tick)
	runtime.GC()
	_, err := unix.Write(pipe[1], []byte("abc"))
	require.NoError(t, err)
	assert.Equal(t, "abc", <-got)

	_, errno := Read(uintptr(pipe[1]), make([]byte, 1))
	assert.Equal(t, syscall.EBADF, errno)
}

func slackOf(thread string) time.Duration {
	text, _ := os.ReadFile(slackFile(thread))
	nanos, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return time.Duration(nanos)
}

func TestOnlyTheMonitorStaysSlow(t *testing.T) {
	monitor := threads()[1]
	if slackOf(monitor) == 0 {
		t.Skip("needs CAP_SYS_NICE")
	}
	SlowMonitor()
	require.Equal(t, monitorSlack, slackOf(monitor))

	// While a goroutine runs, only the monitor sleeps by the clock.
	var done atomic.Bool
	go func() {
		for !done.Load() {
			runtime.Gosched()
		}
	}()
	assert.Eventually(t, func() bool {
		call, _ := os.ReadFile("/proc/self/task/" + monitor + "/syscall")
		return strings.HasPrefix(string(call), strconv.Itoa(unix.SYS_NANOSLEEP)+" ")
	}, soon, tick)
	done.Store(true)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	require.NoError(t, unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(monitorSlack), 0, 0, 0))
	child := strconv.Itoa(unix.Gettid()) // This stands for a thread that the monitor has started.
	require.Eventually(t, func() bool { return slackOf(child) < monitorSlack }, soon, tick)
	assert.Equal(t, monitorSlack, slackOf(monitor))
}

func TestReadsThatKeepTheirProcessorsLeaveTheOthers(t *testing.T) {
	KeepSpare()
	var pipe [2]int
	require.NoError(t, syscall.Pipe(pipe[:]))
	defer syscall.Close(pipe[0])
	defer syscall.Close(pipe[1])
	var readers sync.WaitGroup
	const count = 4 * spareProcessors
	for range count {
		readers.Go(func() {
			n, errno := ReadSoon(uintptr(pipe[0]), make([]byte, 1))
			assert.Equal(t, 1, n, errno)
		})
	}
	require.Eventually(t, func() bool { return held.Load() == spareProcessors }, soon, tick)
	_, err := syscall.Write(pipe[1], make([]byte, count))
	require.NoError(t, err)
	readers.Wait()
	assert.Zero(t, held.Load())
}

func TestPopulatingChangesNoByte(t *testing.T) {
	whole := bytes.Repeat([]byte{7}, 1<<20)
	for _, part := range [][]byte{nil, whole[1:2], whole[1:], whole} {
		Populate(part)
	}
	assert.Equal(t, len(whole), bytes.Count(whole, []byte{7}))
}
