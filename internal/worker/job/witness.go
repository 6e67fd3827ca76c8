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
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/helper"
)

// handlerTimeout ends a wait that a blocked signal, or the /proc of another namespace, would make endless.
const handlerTimeout = 5 * time.Second

// witnesses tell a signal to this process's whole group, as Ctrl-C is, from one to this process,
// which nothing in a signal does. They are two idle processes that differ only in their group,
// so a sender that picks processes by name, as pkill does, reaches both.
type witnesses struct{ inside, outside *witness }

// A witness is nil if it has failed to start.
type witness struct {
	cmd  *exec.Cmd
	told io.Writer
	says *bufio.Reader
	seen map[os.Signal]bool
}

// For each byte that it reads, a witness writes the numbers of the signals that it has had, and
// a zero. Given the process ids of `run` and its command, it acts for `run` while that is stopped.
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
	for {
		if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
			return nil
		}
		// Stop returns only once each signal that the runtime has taken is in its channels.
		flush := make(chan os.Signal, 1)
		signal.Notify(flush, unix.SIGTERM)
		signal.Stop(flush)
		var had []byte
		for len(signals) > 0 {
			if s := <-signals; s != unix.SIGCONT {
				had = append(had, byte(s.(unix.Signal)))
			}
		}
		_, _ = os.Stdout.Write(append(had, 0)) // If `run` has ended, the next read says so.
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
	w := &witness{cmd: witnessHelper.Command(args...), seen: map[os.Signal]bool{}}
	w.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: ownGroup, Pdeathsig: unix.SIGKILL} // It may be stopped by then.
	told, inErr := w.cmd.StdinPipe()
	says, outErr := w.cmd.StdoutPipe()
	if inErr != nil || outErr != nil || w.cmd.Start() != nil {
		return nil
	}
	w.told, w.says = told, bufio.NewReader(says)
	return w
}

// groupHad reports whether a signal that this process has had was sent to its group.
func (w witnesses) groupHad(s os.Signal) bool { return w.inside.had(s) && !w.outside.had(s) }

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

// listen notes what the witness has had so far. One that has died has had nothing.
func (w *witness) listen() {
	if w == nil {
		return
	}
	_, _ = w.told.Write([]byte{0})
	said, _ := w.says.ReadBytes(0)
	for _, s := range said {
		w.seen[unix.Signal(s)] = true
	}
}

// had reports whether the witness has had a signal too, since that was last asked.
func (w *witness) had(s os.Signal) bool {
	if w == nil {
		return false
	}
	w.wake()
	w.awaitHandlers()
	w.listen()
	defer delete(w.seen, s)
	return w.seen[s]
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
