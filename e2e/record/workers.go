package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const cacheFolder = "/farsnap-cache"

// eraseCache is for a stopped agent.
func (m *machine) eraseCache() {
	for _, at := range m.drives {
		must(os.RemoveAll(at + cacheFolder))
	}
}

// forget restarts a worker, and any that could pool their disks with it, so that only the stores can answer its reads.
func (s *site) forget(w *machine) {
	for _, m := range s.workers {
		if m == w || m.drives != nil {
			m.stop(kill)
			m.eraseCache()
			m.start()
		}
	}
}

// onCache makes a fault of one disk of a worker's cache. It excuses no wait and no error, even on that worker.
func onCache(do func(f *strike, at string)) func(*strike) {
	return func(f *strike) {
		if f.part = "/cache"; f.caches {
			f.take(pick(f.rng, f.workers[1:]))
			do(f, pick(f.rng, f.hit[0].drives))
		}
	}
}

// damageCache spoils a cache under its agent, for some seconds. Files come and go meanwhile, so errors are ignored.
func (f *strike) damageCache(at string) {
	for range 20 {
		time.Sleep(upTo(f.rng, 1))
		files, _ := filepath.Glob(at + cacheFolder + "/*")
		anyones, _ := filepath.Glob(f.path("disks", "*", cacheFolder, "*.pages"))
		if len(files) == 0 || len(anyones) == 0 {
			continue
		}
		switch file := pick(f.rng, files); f.rng.IntN(10) {
		case 0:
			_ = os.Remove(file)
		case 1:
			_ = os.Truncate(file, f.rng.Int64N(1<<20))
		case 2: // Sound pages, in the wrong place.
			pages, _ := os.ReadFile(pick(f.rng, anyones))
			_ = os.WriteFile(file, pages, 0o600)
		default:
			f.flipIn(files, 200)
		}
	}
}

// cachePower kills an agent, whose cache loses what wasn't synced.
func (f *strike) cachePower() {
	if f.caches {
		f.take(pick(f.rng, f.workers[1:]))
		f.cutPower(f.hit[0].drives)
		f.startAll()
	}
}

// killHelpers kills or stops each loader or porter soon after it appears, for as long as a burst takes to come. It excuses nothing.
func (f *strike) killHelpers(kind string, signals ...syscall.Signal) {
	e, hit := event{Kind: "fault", Site: f.name, Name: f.kind, Who: kind + "s", Start: now()}, map[int]bool{}
	for end := time.Now().Add(burstGap); time.Now().Before(end); time.Sleep(upTo(f.rng, 0.2)) {
		for _, w := range f.workers {
			for _, pid := range w.helpers(kind) {
				if !hit[pid] && syscall.Kill(pid, pick(f.rng, signals)) == nil {
					hit[pid] = true
				}
			}
		}
	}
	f.rec.add(e.ended(nil))
	f.rec.add(event{Kind: "counter", Name: kind + "s killed or stopped", Number: int64(len(hit))})
}

// helpers returns those of one kind among an agent's children. Any of them may end meanwhile.
func (m *machine) helpers(kind string) (pids []int) {
	p := m.process.Load()
	if p == nil {
		return nil
	}
	threads, _ := filepath.Glob(fmt.Sprint("/proc/", p.Pid, "/task/*/children"))
	for _, thread := range threads {
		children, _ := os.ReadFile(thread)
		for child := range strings.FieldsSeq(string(children)) {
			command, _ := os.ReadFile("/proc/" + child + "/cmdline")
			if pid, err := strconv.Atoi(child); err == nil && strings.HasPrefix(string(command), "farsnap-"+kind) {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}
