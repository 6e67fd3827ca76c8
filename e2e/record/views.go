package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var views atomic.Int64

// view is a job to run.
type view struct {
	task
	worker  *machine
	uid     int
	lease   *lease
	mount   bool
	check   string // the promise that a failed call breaks, if not the usual one
	flags   []string
	timeout time.Duration
	strict  bool // It ends at a failed read, even if it is to read everything.
	library bool // It uses the Go client, as root.

	fresh, maxAge time.Duration
	inputs        string // the file for --record
}

func (s *site) someView(rng *rand.Rand, l *lease) view {
	v := view{worker: pick(rng, s.workers), uid: ada, lease: l, mount: rng.IntN(3) == 0}
	v.task = task{Seed: rng.Uint64(), Calls: 1 + rng.IntN(8), Pause: upTo(rng, 1), Way: pick(rng, []string{"", "", "pages", "direct", "mapped", "sparse"})}
	if l == nil && rng.IntN(15) == 0 {
		v.Whole = true
	}
	if l == nil && rng.IntN(5) == 0 {
		v.flags = []string{"--look-ahead"}
	}
	// Jobs that give up must not spoil the fetches that they share with others.
	switch rng.IntN(10) {
	case 0:
		v.Life = time.Millisecond + upTo(rng, 2)
	case 1:
		if l == nil || l.mount == nil {
			v.timeout = time.Duration(1+rng.IntN(3)) * time.Second
		}
	}
	return v
}

func (m *machine) unmount(at string) {
	_ = within(time.Minute, func() error { return m.ask(forever, 0, nil, "unmount", at) })
}

func (r *run) mountPoint(id int64) string {
	at := r.path("at", fmt.Sprint(id))
	must(os.Mkdir(at, 0o755))
	return at
}

// strictJob names the end of a job that must fail if a call of its own has.
const strictJob = "strict"

// signalled begins the error of a read in which its job was killed.
const signalled = "a signal in place of"

// open runs one job, and records its view and its calls.
func (s *site) open(v view) {
	e := event{Kind: "view", Site: s.name, Who: v.worker.name, View: views.Add(1), Guest: v.uid == bob, Check: v.check, Timeout: v.timeout.Milliseconds()}
	if v.timeout > 0 {
		v.flags = append(v.flags, "--read-timeout", v.timeout.String())
	} else if !v.strict && !v.library && (v.Whole || v.Pieces != nil) { // These must go on to their other files after a failed read.
		v.flags = append(v.flags, "--read-timeout", forever.String())
		v.Way = cmp.Or(v.Way, "pages")
	}
	if e.Fresh = v.fresh.Milliseconds(); v.fresh > 0 {
		e.Generation, v.flags = s.tree.generation.Load(), append(v.flags, "--fresh="+v.fresh.String())
	}
	if e.MaxAge = v.maxAge.Milliseconds(); v.maxAge > 0 {
		v.flags = append(v.flags, "--max-age", v.maxAge.String())
	}
	if v.inputs != "" {
		v.flags = append(v.flags, "--record", v.inputs)
	}
	e.Hides, v.Root = v.Hides, s.mountPoint(e.View)
	must(os.Chown(v.Root, v.uid, v.uid))
	taskFile, mounted := v.Root+".task", v.lease != nil && v.lease.mount != nil
	if mounted {
		v.Root, v.worker, v.mount = v.lease.mount.Root, v.lease.mount.worker, true
		e.Who = v.worker.name
	}
	text, err := json.Marshal(v.task)
	must(errors.Join(err, os.WriteFile(taskFile, text, 0o644)))
	if l := v.lease; l != nil {
		if e.Lease, e.Subtree, e.Name = l.id, l.subtree, l.name; v.uid != ada {
			e.Name = fmt.Sprint("@", ada, "/", l.name)
		}
		e.Subtrees, v.flags = l.subtrees, append(v.flags, "--pin", e.Name)
	}
	job := []string{s.path("record"), "job", taskFile}
	cmd := v.worker.command(context.Background(), v.uid, append(append(append([]string{"run", "--at", v.Root}, v.flags...), "--"), job...)...)
	e.Start = now()
	s.rec.add(event{Kind: "asked", View: e.View, Who: e.Who, Lease: e.Lease, Start: e.Start})
	var pin pinned
	if mounted {
		pin, cmd.Path, cmd.Args = v.lease.made, job[0], job
	} else if v.library {
		cmd.Path = s.path("library")
		cmd.Args = append([]string{cmd.Path, "-seed", fmt.Sprint(v.Seed), "-calls", fmt.Sprint(v.Calls), "-pause", v.Pause.String()}, v.flags...)
	} else if v.mount {
		if err := v.worker.ask(forever, v.uid, &pin, append([]string{"mount", "--json", v.Root}, v.flags...)...); err != nil {
			s.rec.add(e.ended(err))
			_ = v.worker.ask(forever, 0, nil, "unmount", v.Root) // It may have been made all the same.
			return
		}
		defer v.worker.unmount(v.Root)
		cmd.Path, cmd.Args = job[0], job
	}
	var said bytes.Buffer
	cmd.Stderr = &said
	out, err := cmd.StdoutPipe()
	must(errors.Join(err, cmd.Start()))
	var last, failed event // the first call that did
	for in := json.NewDecoder(out); ; {
		var call event
		if in.Decode(&call) != nil {
			break
		}
		call.View = e.View
		if last = call; failed.Err == "" && !strings.HasSuffix(call.Err, denied) {
			failed = call
		}
		if call.Kind == "reading" {
			continue
		} else if call.Kind == "opened" {
			if e.End, e.Number, e.UUID = call.End, call.Number, call.UUID; v.mount {
				e.Number, e.UUID, e.PinID = pin.Snapshot.Number, pin.Snapshot.UUID, pin.ID
			}
			if call = e; v.lease == nil {
				s.shown.Store(e.Number)
			}
		} else if l := v.lease; l != nil && call.Kind == "read" && call.Err == "" {
			l.use(call)
		}
		s.rec.add(call)
	}
	err = cmd.Wait()
	status, strict := cmd.ProcessState.ExitCode(), !v.mount && !v.library && !slices.Contains(v.flags, "--read-timeout")
	killed := v.mount && status == -1 || status == 128+int(kill)
	switch {
	case killed && v.Life > 0 && e.End != 0 && now()-e.End >= v.Life.Milliseconds():
		err, strict = nil, false
	case last.Kind == "reading" && v.Way == "" && (killed || status == 128+int(syscall.SIGBUS)) && (!strict || failed.Err == ""):
		last.Kind = "read" // The signal needs the same excuse as the error.
		failed = last.ended(fmt.Errorf("%s: %w", signalled, syscall.EIO))
		if s.rec.add(failed); !strict {
			err = nil
		}
	case err != nil:
		err = fmt.Errorf("%w: %s", err, lastLine(said.String()))
	}
	if v.inputs != "" && !strings.Contains(said.String(), "wasn't written") {
		s.recordInputs(e.View, v.inputs)
	}
	if e.End != 0 {
		e = event{Kind: "closed", View: e.View, Start: e.End}
		if strict {
			e.Name = strictJob
		}
		if failed.Err != "" {
			e.Said = said.String()
		}
	}
	s.rec.add(e.ended(err))
}
