// Package runner has the process that goes ahead of a job, and fills the kernel's caches by calls that
// the job could make. The job then finds names, absences and pages there, where it would otherwise wait
// for the agent three times a file.
//
// A runner is a process of its own, since an agent that waited on its own mount couldn't be killed.
// It has the job's rights, and neither the device nor any bytes, so it can't make a read wrong.
// The agent hears which of its files the job reads through inotify, which keeps no mount busy.
// journal/runners.md has the options and their figures.
package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/access"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

const (
	maxThreads = 8
	// MaxRunners bounds those of an agent. Each takes one of root's 128 inotify instances.
	MaxRunners = 16
	// queueBytes is the pipe for errands. What is in it can't be taken back when cores fill.
	queueBytes = 32 << 10
	// startTime bounds the wait for a new process.
	startTime = 10 * time.Second
	// newsWait is the longest of AwaitNews.
	newsWait = 100 * time.Millisecond
)

// Spec says where and as whom a runner works.
type Spec struct {
	Master          string // the path of any mount of the view
	Top, Generation uint64 // of the node of the view's top
	User            access.User
	Nice            bool // its threads have the lowest priority
}

// Runner is the agent's end of one.
type Runner struct {
	cmd     *exec.Cmd
	threads []uint32

	sending sync.Mutex
	errands *os.File
	pace    pace
	packed  []byte

	// News and Close aren't called at once.
	notes, watches int
	dirs           map[uint32]tree.Ino // by watch
	buffer         []byte
}

// Start starts a runner, which takes its threads from what is spare of cores. User needs a group.
func Start(spec Spec, cores *Cores) (_ *Runner, err error) {
	r := &Runner{pace: pace{cores: cores}, notes: -1, dirs: map[uint32]tree.Ino{}, buffer: make([]byte, 64<<10)}
	// The runtime mustn't poll this, or each of the job's reads would wake a thread.
	if r.watches, err = unix.InotifyInit1(unix.IN_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	if err := r.spawn(spec); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Runner) spawn(spec Spec) error {
	text, _ := json.Marshal(spec) // Its types always encode.
	watches, err := duplicate(r.watches)
	if err != nil {
		return err
	}
	var stderr strings.Builder
	r.cmd = process.Command(string(text))
	r.cmd.Env, r.cmd.Stderr, r.cmd.ExtraFiles = []string{}, &stderr, []*os.File{os.NewFile(uintptr(watches), "watches")}
	defer r.cmd.ExtraFiles[0].Close()
	theirErrands, errands, errandsErr := os.Pipe()
	notes, theirNotes, notesErr := os.Pipe()
	r.errands, r.cmd.Stdin, r.cmd.Stdout = errands, theirErrands, theirNotes
	if err = errors.Join(errandsErr, notesErr); err == nil {
		_, _ = unix.FcntlInt(theirErrands.Fd(), unix.F_SETPIPE_SZ, queueBytes) // The usual size will do.
		err = r.cmd.Start()
	}
	theirErrands.Close()
	theirNotes.Close()
	defer notes.Close()
	if err != nil {
		return err
	}
	_ = notes.SetReadDeadline(time.Now().Add(startTime)) // A pipe has deadlines.
	ids := r.buffer[:maxThreads*noteSize]
	if _, err := io.ReadFull(notes, ids); err != nil {
		_ = r.cmd.Process.Kill()
		return fmt.Errorf("%w: %s", errors.Join(err, r.cmd.Wait()), strings.TrimSpace(stderr.String()))
	}
	go func() { _ = r.cmd.Wait() }() // Send notices its end.
	for note := range slices.Chunk(ids, noteSize) {
		r.threads = append(r.threads, uint32(native.Uint64(note)))
	}
	if r.notes, err = duplicate(int(notes.Fd())); err != nil {
		return err
	}
	return errors.Join(unix.SetNonblock(r.notes, true), unix.SetNonblock(r.watches, true))
}

func duplicate(fd int) (int, error) { return unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0) }

// Threads returns the ids of those that run errands.
func (r *Runner) Threads() []uint32 { return r.threads }

// Owns reports whether a thread is still the runner's. Once that has ended, a job may get the id.
func (r *Runner) Owns(thread uint32) bool {
	return unix.Tgkill(r.cmd.Process.Pid, int(thread), 0) == nil && r.cmd.Process.Signal(unix.Signal(0)) == nil
}

// Send implements view.Runner.
func (r *Runner) Send(ctx context.Context, errands []list.Errand) error {
	if len(errands) == 0 {
		return ctx.Err()
	}
	r.sending.Lock()
	defer r.sending.Unlock()
	threads := r.pace.next()
	for ; threads == 0; threads = r.pace.next() {
		if !monitor.Sleep(ctx, lookInterval) {
			return ctx.Err()
		}
	}
	r.packed = r.packed[:0]
	for _, e := range errands {
		r.packed = appendErrand(r.packed, e, threads)
	}
	defer context.AfterFunc(ctx, func() { r.errands.Close() })()
	_, err := r.errands.Write(r.packed)
	return err
}

// AwaitNews implements view.Runner.
func (r *Runner) AwaitNews() (alive bool) {
	polled := []unix.PollFd{{Fd: int32(r.watches), Events: unix.POLLIN}, {Fd: int32(r.notes), Events: unix.POLLIN}}
	_, _ = unix.Poll(polled, int(newsWait.Milliseconds())) // A signal only makes it early.
	return polled[1].Revents&unix.POLLHUP == 0
}

// News implements view.Runner.
func (r *Runner) News(read func(tree.Link)) {
	events, notes := r.buffer[:len(r.buffer)/2], r.buffer[len(r.buffer)/2:]
	for more := true; more; {
		n, _ := unix.Read(r.watches, events) // It fails when there is none.
		more = n > len(events)-unix.SizeofInotifyEvent-2*tree.MaxName
		// A watch is noted before the runner reads in its directory.
		for size := len(notes); size == len(notes); {
			size, _ = unix.Read(r.notes, notes)
			for note := range slices.Chunk(notes[:max(size, 0)], noteSize) {
				r.dirs[uint32(native.Uint64(note))] = tree.Ino(native.Uint64(note[8:]))
			}
		}
		for rest := events[:max(n, 0)]; len(rest) > 0; {
			end := unix.SizeofInotifyEvent + native.Uint32(rest[12:])
			read(tree.Link{Parent: r.dirs[native.Uint32(rest)], Name: string(bytes.TrimRight(rest[unix.SizeofInotifyEvent:end], "\x00"))})
			rest = rest[end:]
		}
	}
}

// Kill ends the process, and doesn't wait for that. It may be called at any time.
func (r *Runner) Kill() {
	if r.cmd != nil && r.cmd.Process != nil {
		_ = r.cmd.Process.Kill() // It may have ended.
	}
}

// Close kills the runner, and frees what the agent has of it.
func (r *Runner) Close() {
	r.Kill()
	r.errands.Close()
	unix.Close(r.notes)
	unix.Close(r.watches)
}
