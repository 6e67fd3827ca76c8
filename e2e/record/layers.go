package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// homeDir is ada's, and never changes at the source.
const homeDir = "home"

// makeHome leaves a plain copy outside the tree.
func (t *tree) makeHome() {
	home, rng := t.path(homeDir), t.random(homeDir)
	for i := range 27 {
		path := fmt.Sprintf("%s/n%d/n%d/n%d", home, i/9, i/3%3, i%3)
		must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), writeSeeded(path, os.O_TRUNC, rng.Uint64())))
	}
	sh("chown", "-R", fmt.Sprint(ada, ":", ada), home)
	sh("cp", "-a", home, t.live)
}

// keepResuming runs chains of an ordinary user's jobs, on any workers, that keep their writes in one directory.
// Half of the chains have a pin, and the others move to each job's snapshot.
func (s *site) keepResuming(ctx context.Context, rng *rand.Rand) {
	for n := 0; ctx.Err() == nil; n++ {
		dir, plain := s.mountPoint(views.Add(1)), s.mountPoint(views.Add(1))
		must(os.Chown(dir, ada, ada))
		sh("cp", "-a", s.path(homeDir), plain)
		v := view{uid: ada, flags: []string{"--writable=" + dir}}
		if n%2 == 0 {
			v.lease = &lease{id: fmt.Sprint(s.name, "-trial", n), name: fmt.Sprint("trial", n)}
			s.change(rng, "pin", v.lease, "pin", "--json", v.lease.name)
			v.lease.anchor = s.anchor(rng, v.lease)
		} else {
			v.flags = append(v.flags, "--writable-rebase")
		}
		for i := 0; i < 5 && sleep(ctx, upTo(rng, 2)); i++ {
			v.worker, v.task = pick(rng, s.workers), task{Seed: rng.Uint64(), Plain: plain, Pause: upTo(rng, 6)}
			if rng.IntN(3) == 0 {
				v.Life = time.Nanosecond
			}
			s.open(v)
		}
		if v.lease != nil {
			s.end(rng, v.lease)
		}
	}
}

// changeHome makes the same changes in the view and in the plain copy, and describes both before and after.
// A job with a Life is then killed.
func changeHome(t task, say func(event) event) {
	home, plain, rng := filepath.Join(t.Root, homeDir), filepath.Join(t.Plain, homeDir), rand.New(rand.NewPCG(t.Seed, 0))
	compare := func(when string, err error) {
		e := event{Kind: "home", Name: when, Start: now()}
		got, inView := contents(home)
		want, inCopy := contents(plain)
		e.Dirs = map[string]map[string]string{"view": got, "plain": want}
		say(e.ended(errors.Join(err, inView, inCopy)))
	}
	compare("start", nil)
	var err error
	for range 1 + rng.IntN(20) {
		seed := rng.Uint64()
		if got, want := changeSeeded(home, seed), changeSeeded(plain, seed); (got == nil) != (want == nil) {
			err = errors.Join(err, errors.New("a change failed on one side"), got, want)
		}
	}
	time.Sleep(t.Pause)
	if compare("end", err); t.Life > 0 {
		must(syscall.Kill(os.Getpid(), kill))
	}
}

// changeSeeded has so few names that they often return as another type. Many of its changes fail.
func changeSeeded(home string, seed uint64) error {
	rng := rand.New(rand.NewPCG(seed, 0))
	name := func() string {
		path := home
		for range pick(rng, []int{1, 2, 2, 3, 3, 3, 3, 3}) {
			path += fmt.Sprint("/n", rng.IntN(3))
		}
		return path
	}
	switch path, other := name(), name(); rng.IntN(10) {
	case 0, 1:
		return writeSeeded(path, os.O_APPEND, seed)
	case 2:
		return errors.Join(os.RemoveAll(path), writeSeeded(path, os.O_TRUNC, seed))
	case 3:
		return errors.Join(os.RemoveAll(path), os.MkdirAll(path, 0o755))
	case 4:
		return errors.Join(os.RemoveAll(path), os.Symlink("no/where", path))
	case 5:
		return os.Chmod(path, pick(rng, []fs.FileMode{0o700, 0o750, 0o755}))
	case 6:
		return os.Link(path, other)
	case 7:
		if info, err := os.Lstat(path); err != nil || info.IsDir() { // A snapshot's directory gives EXDEV.
			return err
		}
		return os.Rename(path, other)
	default:
		return os.RemoveAll(path)
	}
}

func writeSeeded(path string, flag int, seed uint64) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o644)
	if err != nil {
		return err
	}
	data, stamp := make([]byte, seed%100_000), time.Unix(int64(seed%1e9), 0)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data) // It never fails.
	_, err = f.Write(data)
	return errors.Join(err, f.Close(), os.Chtimes(path, stamp, stamp))
}

// contents describes what a saved layer must keep of each path.
func contents(home string) (map[string]string, error) {
	all := map[string]string{}
	return all, filepath.Walk(home, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		var text string
		if info.Mode().IsRegular() {
			var data []byte
			data, err = os.ReadFile(path)
			text = fmt.Sprintf("%d %x", info.ModTime().Unix(), sum(data))
		} else if !info.IsDir() {
			text, err = os.Readlink(path)
		}
		all[path[len(home):]] = fmt.Sprint(info.Mode(), " ", info.Sys().(*syscall.Stat_t).Uid, " ", text)
		return err
	})
}

func (j *judge) checkHomes() {
	for _, e := range j.kinds["home"] {
		got, want := e.Dirs["view"], e.Dirs["plain"]
		if j.counts["compared layers"]++; e.Err != "" || !maps.Equal(got, want) {
			j.fail("writes-stay", e, "at its %s it has %v in place of %v", e.Name, without(got, want), without(want, got))
		}
	}
}
