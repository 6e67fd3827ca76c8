package agent_test

import (
	"log"
	"os"
	"runtime/debug"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// busyVariable makes the test binary a busy program that maps that file, which it can't read.
	busyVariable = "FARSNAP_TEST_BUSY"
	busyTimeout  = 300 * time.Millisecond
)

func TestMain(m *testing.M) {
	if path := os.Getenv(busyVariable); path != "" {
		faultTwiceWhileBusy(path)
	} else {
		m.Run()
	}
}

func faultTwiceWhileBusy(path string) {
	file, err := os.Open(path)
	if err != nil {
		log.Fatal(err)
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, fileSize, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		log.Fatal(err)
	}
	for range 20 { // After each signal, the reader waits 10 ms or more for each of these.
		go func() {
			for { //nolint:revive,staticcheck // spinning is the work
			}
		}()
	}
	debug.SetPanicOnFault(true)
	for range 2 {
		if waited := awaitFault(mapped); waited < busyTimeout {
			log.Fatal("the fault came after ", waited)
		}
		time.Sleep(busyTimeout)
	}
}

func awaitFault(mapped []byte) (waited time.Duration) {
	defer func(began time.Time) {
		if recover() != nil {
			waited = time.Since(began)
		}
	}(time.Now())
	log.Print(mapped[fileSize/2])
	return 0
}
