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
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/helper"
)

// question is the last real-time signal, which Go reports after any other that it has taken.
const question = unix.Signal(64)

// fromKeyboard are the signals that a terminal sends to its whole foreground group.
var fromKeyboard = []os.Signal{unix.SIGINT, unix.SIGQUIT}

// witness is an idle process in this one's group. Go doesn't show who sent a signal, but one that
// the witness has had too was sent to the whole group, as Ctrl-C is. It also acts for this process
// while that is stopped.
type witness struct {
	cmd  *exec.Cmd
	told io.Writer
	says *bufio.Reader // nil without a terminal
	seen map[os.Signal]bool
}

// The witness writes the number of each of those signals, after a first question that says it is ready.
// It reads the process ids of `run` and its command.
var witnessHelper = helper.Define("farsnap-witness", func([]string) error {
	signals := make(chan os.Signal, 16)
	stops := make(chan os.Signal, 1)
	signal.Notify(stops, unix.SIGTSTP)
	signal.Ignore(relayed...)
	sigaction(sigRTMIN, &action{ignore})
	signal.Notify(signals, append(fromKeyboard, question)...)
	signals <- question
	go func() {
		for s := range signals {
			_, _ = os.Stdout.Write([]byte{byte(s.(unix.Signal))})
		}
	}()
	var run, command int
	if _, err := fmt.Scanln(&run, &command); err == nil {
		process, _ := os.FindProcess(command) // It can't fail on Linux.
		go passOnStops(run, process, stops)
	}
	_, err := io.Copy(io.Discard, os.Stdin)
	return err
})

// startWitness returns nil if the witness fails. Every signal is then passed on, as it is without a terminal.
func startWitness() *witness {
	w := &witness{cmd: witnessHelper.Command(), seen: map[os.Signal]bool{}}
	w.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL} // It may be stopped by then.
	told, inErr := w.cmd.StdinPipe()                                  // It ends the witness with this process.
	says, outErr := w.cmd.StdoutPipe()
	if inErr != nil || outErr != nil || w.cmd.Start() != nil {
		return nil
	}
	w.told = told
	if terminal, err := openTerminal(); err == nil {
		unix.Close(terminal)
		w.says = bufio.NewReader(says)
		w.listen()
	}
	return w
}

// watch has the witness stop the command whenever this process stops.
func (w *witness) watch(command *os.Process) {
	if w != nil {
		_, _ = fmt.Fprintln(w.told, os.Getpid(), command.Pid)
	}
}

// wake tells the witness that this process runs, and continues it if only this process was.
func (w *witness) wake() {
	if w != nil {
		_ = w.cmd.Process.Signal(unix.SIGCONT)
	}
}

// listen notes what the witness has had up to a question.
func (w *witness) listen() {
	said, _ := w.says.ReadBytes(byte(question))
	for _, s := range said {
		w.seen[unix.Signal(s)] = true
	}
}

// had reports whether the witness has had a signal too, since that was last asked.
func (w *witness) had(s os.Signal) bool {
	if w == nil || w.says == nil || !slices.Contains(fromKeyboard, s) {
		return false
	}
	w.wake()
	w.awaitHandlers()
	if w.cmd.Process.Signal(question) == nil {
		w.listen()
	}
	defer delete(w.seen, s)
	return w.seen[s]
}

// awaitHandlers returns once the witness has handled the signals that it was sent. Otherwise one
// of its threads could take the question while another is still on its way to a handler.
func (w *witness) awaitHandlers() {
	await := func(task string, busy *regexp.Regexp) {
		for {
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
