package layer

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
)

// beatInterval is the least time between two signs that a copy is getting on.
const beatInterval = time.Second

// pulse tells others that this task's copy is getting on, so that they can tell a long one from one that hangs.
var pulse struct {
	sync.Mutex
	last    time.Time
	pipe    *os.File // to the agent
	hasLock bool     // The copies that wait for a kept directory watch the time of its lock.
}

func noteLock(held bool) {
	pulse.Lock()
	defer pulse.Unlock()
	pulse.hasLock = held
}

func beat() {
	pulse.Lock()
	defer pulse.Unlock()
	if time.Since(pulse.last) < beatInterval {
		return
	}
	pulse.last = time.Now()
	_, _ = pulse.pipe.Write([]byte{0}) // Nobody may be listening.
	if pulse.hasLock {
		_ = os.Chtimes(lockFile, time.Time{}, pulse.last)
	}
}

// whileChanging calls progress whenever a sign has changed, until stop is called.
func whileChanging(sign func() string, progress func()) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for last := ""; monitor.Sleep(ctx, beatInterval); {
			if now := sign(); now != last {
				last = now
				progress()
			}
		}
	}()
	return stop
}

// beatWhileOthersDo passes on the progress of those who hold a lock.
func beatWhileOthersDo(lock *os.File) (stop func()) {
	return whileChanging(func() string {
		info, err := lock.Stat()
		if err != nil {
			return ""
		}
		return info.ModTime().String()
	}, beat)
}

// flush syncs the layer's image, which counts as progress for as long as its device completes writes.
func (l *layer) flush(disk *os.File) error {
	var stat unix.Stat_t
	_ = unix.Fstat(int(disk.Fd()), &stat) // Without a device, no progress shows.
	defer whileChanging(func() string {
		const sectorsWritten = 6
		counts, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
		if fields := strings.Fields(string(counts)); len(fields) > sectorsWritten {
			return fields[sectorsWritten]
		}
		return ""
	}, l.noteProgress)()
	return unix.Syncfs(int(disk.Fd()))
}

// listen returns the pipe on which a task's beats reach the layer.
func (l *layer) listen() (*os.File, error) {
	beats, pipe, err := os.Pipe()
	if err == nil {
		go func() {
			defer beats.Close()
			for _, err := beats.Read([]byte{0}); err == nil; _, err = beats.Read([]byte{0}) {
				l.noteProgress()
			}
		}()
	}
	return pipe, err
}

func (l *layer) noteProgress() { l.progress.Store(new(time.Now())) }
