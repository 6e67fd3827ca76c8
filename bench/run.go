package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/wan"
)

// linkRate is in bytes a second. With the round trip, it is the default of `farsnap lab up`.
const (
	linkRate  = 10e9 / 8
	roundTrip = 60 * time.Millisecond
)

// failure carries an error from check to attempt. No measurement can go on after one.
type failure struct{ error }

func check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func expect(ok bool, format string, args ...any) {
	if !ok {
		check(fmt.Errorf(format, args...))
	}
}

func attempt(fn func()) (err error) {
	defer func() {
		p := recover()
		if f, ok := p.(failure); ok {
			err = f.error
		} else if p != nil {
			panic(p)
		}
	}()
	fn()
	return nil
}

func seconds(fn func()) float64 {
	start := time.Now()
	fn()
	return time.Since(start).Seconds()
}

// run is one measurement, with its scratch directory and what it has started.
type run struct {
	ctx      context.Context
	name     string
	dir      string
	cleanups []func()
}

func (r *run) report(figure string, value float64) {
	fmt.Printf("%s %s %.3f\n", r.name, figure, value)
}

func (r *run) later(fn func()) { r.cleanups = append(r.cleanups, fn) }

// laterRun runs a command at the end, also after an interrupt.
func (r *run) laterRun(args ...string) {
	r.later(func() { _ = exec.Command(args[0], args[1:]...).Run() })
}

func (r *run) undo() {
	for _, fn := range slices.Backward(r.cleanups) {
		fn()
	}
}

func (r *run) newDir() string { return must(os.MkdirTemp(r.dir, "")) }

func (r *run) path(name string) string { return filepath.Join(r.dir, name) }

func command(ctx context.Context, args []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Env = append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true", "RCLONE_CONFIG=/dev/null")
	return cmd
}

// output runs a command to its end.
func (r *run) output(args ...string) []byte { return outputOf(command(r.ctx, args)) }

func outputOf(cmd *exec.Cmd) []byte {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	expect(err == nil, "%v: %w: %s", cmd.Args, err, stderr.Bytes()[max(0, stderr.Len()-500):])
	return out
}

// daemon starts a command, with the flags in one string, and kills it at the end.
func (r *run) daemon(flags string, args ...string) (pid int) {
	cmd := command(context.Background(), append(args, strings.Fields(flags)...))
	check(cmd.Start())
	r.later(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return cmd.Process.Pid
}

// await repeats try until it doesn't fail, for a minute at most.
func (r *run) await(try func()) {
	for start := time.Now(); ; {
		err := attempt(try)
		if err == nil || time.Since(start) > time.Minute || !monitor.Sleep(r.ctx, 100*time.Millisecond) {
			check(err)
			return
		}
	}
}

// link returns an emulated link to a peer's server.
func (r *run) link(target string) *wan.Link {
	l := must(wan.Listen("127.0.0.1:0", target, wan.Options{RTT: roundTrip, Rate: linkRate}))
	r.later(func() { _ = l.Close() })
	return l
}
