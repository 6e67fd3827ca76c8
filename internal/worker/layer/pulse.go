package layer

import (
	"os"
	"sync"
	"time"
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

// beatWhileOthersDo passes on the progress of those who hold a lock, until stop is called.
func beatWhileOthersDo(lock *os.File) (stop func()) {
	done := make(chan struct{})
	go func() {
		for last := (time.Time{}); ; {
			select {
			case <-done:
				return
			case <-time.After(beatInterval):
			}
			if info, err := lock.Stat(); err == nil && !info.ModTime().Equal(last) {
				last = info.ModTime()
				beat()
			}
		}
	}()
	return func() { close(done) }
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
