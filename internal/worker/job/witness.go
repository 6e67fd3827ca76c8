package job

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// senderTime is how long a sender may take to get from one of a job's processes to the next.
	// Each signal waits that long before it is judged. Copies within it count as one, since the
	// kernel and the runtime merge them differently in each process.
	senderTime = 100 * time.Millisecond
	// sameSignalTime is how long before this process a witness may have had a signal, for the two to
	// count as one. Both times are taken here, so a stop of this process doesn't part them.
	sameSignalTime = 2 * time.Second
)

// witnessScript writes the number of each signal in its arguments when it gets that, and a zero for
// each line that it reads. A shell runs its traps between commands, so the zero comes last.
// Shells differ in how a signal fails `read`, so no failure counts as the end of its input.
const witnessScript = `for s; do trap "echo $s" $s; done; while kill -0 $PPID; do read x && echo 0; done`

// witnesses tell to whom a signal was sent, which nothing in a signal does. One is in this
// process's group, and one has its own. They are shells, so that a sender who picks this program
// by its name or its file reaches neither.
type witnesses struct{ inside, outside *witness }

// A witness is nil if it has failed to start.
type witness struct {
	cmd     *exec.Cmd
	told    io.Writer
	answers chan struct{} // closed at its end

	mu   sync.Mutex
	seen map[os.Signal]time.Time // until when this process's copy of each counts as the same
	last map[os.Signal]time.Time // when this process heard of each
}

// startWitnesses returns once they are ready. Without them, every signal is passed on.
func startWitnesses() witnesses {
	w := witnesses{inside: startWitness(false), outside: startWitness(true)}
	w.inside.listen()
	w.outside.listen()
	return w
}

func startWitness(ownGroup bool) *witness {
	args := []string{"-c", witnessScript, "witness"}
	for _, s := range append(slices.Clone(relayed), unix.SIGPROF, sigRTMIN) {
		if s != unix.SIGCONT {
			args = append(args, fmt.Sprintf("%d", s))
		}
	}
	w := &witness{cmd: exec.Command("/bin/sh", args...), answers: make(chan struct{}, 1), seen: map[os.Signal]time.Time{}, last: map[os.Signal]time.Time{}}
	w.cmd.Env, w.cmd.Dir = []string{}, "/"
	w.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: ownGroup, Pdeathsig: unix.SIGKILL} // It may be stopped by then.
	told, inErr := w.cmd.StdinPipe()
	says, outErr := w.cmd.StdoutPipe()
	if inErr != nil || outErr != nil || w.cmd.Start() != nil {
		return nil
	}
	w.told = told
	go w.hear(says)
	return w
}

func (w *witness) hear(says io.Reader) {
	defer close(w.answers)
	for {
		var s unix.Signal
		if _, err := fmt.Fscanln(says, &s); err != nil {
			return
		} else if s == 0 {
			w.answers <- struct{}{}
			continue
		}
		w.mu.Lock()
		w.last[s], w.seen[s] = time.Now(), time.Now().Add(sameSignalTime)
		w.mu.Unlock()
	}
}

// sentTo reports whether a signal that this process had at that time went to its group, and
// whether it went to each of the job's processes, as systemd's does.
func (w witnesses) sentTo(s os.Signal, at time.Time) (group, each bool) {
	group, beyond := w.inside.had(s, at), w.outside.had(s, at)
	return group, group && beyond
}

func (w witnesses) stop() {
	w.inside.stop()
	w.outside.stop()
}

// listen returns once all is noted that the witness has had so far, or the witness has died.
func (w *witness) listen() {
	if w == nil {
		return
	}
	_, _ = io.WriteString(w.told, "\n")
	for {
		_ = w.cmd.Process.Signal(unix.SIGCONT) // It may have been stopped with this process, and not continued.
		select {
		case <-w.answers:
			return
		case <-time.After(stopCheckInterval):
		}
	}
}

// had reports whether the witness has had a signal that this process had at that time. Once it has
// vouched for one copy, it does so only for those of the same burst.
func (w *witness) had(s os.Signal, at time.Time) bool {
	if w == nil {
		return false
	}
	w.listen()
	w.mu.Lock()
	defer w.mu.Unlock()
	had := at.Before(w.seen[s])
	w.seen[s] = w.last[s].Add(senderTime)
	return had
}

func (w *witness) stop() {
	if w != nil {
		_ = w.cmd.Process.Kill()
		_ = w.cmd.Wait()
	}
}
