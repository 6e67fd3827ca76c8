package job

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/helper"
)

// handlerTimeout ends a wait that a blocked signal, or the /proc of another namespace, would make endless.
const handlerTimeout = 5 * time.Second

// sameSignalTime is how long before this process a witness may have had a signal, for the two to
// count as one. Both times are taken here, so a stop of this process doesn't part them.
const sameSignalTime = 2 * time.Second

// witnesses tell a signal to this process's whole group, as Ctrl-C is, from one to this process,
// which nothing in a signal does. They are two idle processes that differ only in their group,
// so a sender that picks processes by name, as pkill does, reaches both.
type witnesses struct{ inside, outside *witness }

// A witness is nil if it has failed to start.
type witness struct {
	cmd     *exec.Cmd
	told    io.Writer
	answers chan struct{} // closed at its end

	mu   sync.Mutex
	seen map[os.Signal]time.Time // when this process heard of each
}

// A witness writes the number of each signal that it gets. For each line that it reads, it
// writes a zero, once none is left to write. Given the process ids of `run` and its command, it
// acts for `run` while that is stopped.
var witnessHelper = helper.Define("farsnap-witness", func(args []string) error {
	signals, stops := make(chan os.Signal, signalRoom), make(chan os.Signal, 1)
	signal.Notify(stops, unix.SIGTSTP)
	signal.Notify(signals, relayed...)
	catchReserved(uintptr(unix.Stdout))
	var run, command int
	if _, err := fmt.Sscan(strings.Join(args, " "), &run, &command); err == nil {
		process, _ := os.FindProcess(command) // It can't fail on Linux.
		go passOnStops(run, process, stops)
	}
	questions := make(chan struct{})
	go func() {
		defer close(questions)
		for in := bufio.NewScanner(os.Stdin); in.Scan(); {
			questions <- struct{}{}
		}
	}()
	say := func(s os.Signal) {
		if s != unix.SIGCONT {
			_, _ = os.Stdout.Write([]byte{byte(s.(unix.Signal))}) // If `run` has ended, so do the questions.
		}
	}
	for {
		select {
		case s := <-signals:
			say(s)
		case _, asked := <-questions:
			if !asked {
				return nil
			}
			// Stop returns only once each signal that the runtime has taken is in its channels.
			flush := make(chan os.Signal, 1)
			signal.Notify(flush, unix.SIGTERM)
			signal.Stop(flush)
			for len(signals) > 0 {
				say(<-signals)
			}
			say(unix.Signal(0))
		}
	}
})

// startWitnesses returns once they are ready. Without them, every signal is passed on.
func startWitnesses(command *os.Process) (w witnesses) {
	// In this order, a sender that goes up the process ids reaches the outer one first, and one
	// that goes down reaches both before this process.
	if w.outside = startWitness(true); w.outside != nil {
		w.inside = startWitness(false, fmt.Sprint(os.Getpid()), fmt.Sprint(command.Pid))
	}
	w.outside.listen()
	w.inside.listen()
	return w
}

func startWitness(ownGroup bool, args ...string) *witness {
	w := &witness{cmd: witnessHelper.Command(args...), answers: make(chan struct{}, 1), seen: map[os.Signal]time.Time{}}
	w.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: ownGroup, Pdeathsig: unix.SIGKILL} // It may be stopped by then.
	told, inErr := w.cmd.StdinPipe()
	says, outErr := w.cmd.StdoutPipe()
	if inErr != nil || outErr != nil || w.cmd.Start() != nil {
		return nil
	}
	w.told = told
	go w.hear(bufio.NewReader(says))
	return w
}

func (w *witness) hear(says io.ByteReader) {
	defer close(w.answers)
	for s, err := says.ReadByte(); err == nil; s, err = says.ReadByte() {
		if s == 0 {
			w.answers <- struct{}{}
			continue
		}
		w.mu.Lock()
		w.seen[unix.Signal(s)] = time.Now()
		w.mu.Unlock()
	}
}

// groupHad reports whether a signal that this process has had was sent to its group.
func (w witnesses) groupHad(s os.Signal) bool {
	since := time.Now().Add(-sameSignalTime)
	return w.inside.had(s, since) && !w.outside.had(s, since)
}

func (w witnesses) stop() {
	w.inside.stop()
	w.outside.stop()
}

// wake tells the witness that this process runs, and continues it if only this process was.
func (w *witness) wake() {
	if w != nil {
		_ = w.cmd.Process.Signal(unix.SIGCONT)
	}
}

// listen returns once seen has all that the witness has had so far, or the witness has died.
func (w *witness) listen() {
	if w == nil {
		return
	}
	_, _ = io.WriteString(w.told, "\n")
	<-w.answers
}

// had reports whether the witness has had a signal too, since that time and since that was last asked.
func (w *witness) had(s os.Signal, since time.Time) bool {
	if w == nil {
		return false
	}
	w.wake()
	w.awaitHandlers()
	w.listen()
	w.mu.Lock()
	defer w.mu.Unlock()
	defer delete(w.seen, s)
	return w.seen[s].After(since)
}

// awaitHandlers returns once the witness has handled the signals that it was sent. Otherwise one
// of its threads could answer while another is still on its way to a handler.
func (w *witness) awaitHandlers() {
	deadline := time.Now().Add(handlerTimeout)
	await := func(task string, busy *regexp.Regexp) {
		for time.Now().Before(deadline) {
			if status, _ := os.ReadFile(task + "/status"); !busy.Match(status) || ended.Match(status) {
				return
			}
			time.Sleep(time.Millisecond)
		}
	}
	process := fmt.Sprint("/proc/", w.cmd.Process.Pid)
	await(process, hasPending)
	threads, _ := filepath.Glob(process + "/task/*") // The pattern is sound.
	for _, thread := range threads {
		await(thread, awake)
	}
}

// These match a thread's status.
var (
	hasPending = regexp.MustCompile(`\nShdPnd:\t0*[1-9a-f]`)
	awake      = regexp.MustCompile(`\nState:\t[RD]`)
	ended      = regexp.MustCompile(`\nState:\t[ZX]`)
)

func (w *witness) stop() {
	if w != nil {
		_ = w.cmd.Process.Kill()
		_ = w.cmd.Wait()
	}
}
