package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
)

// cachingWorker is one client of a system whose data is already on the near side of the link.
type cachingWorker interface {
	// restart replaces the client, and returns its mount. Only its disk has anything left.
	restart() string
	// cpuSeconds is what its daemons have used, and fetchedBytes what the client has taken from the site.
	cpuSeconds() float64
	fetchedBytes() float64
}

const diskCacheBytes = 4 << 30

func (r *run) newCacheDir() string {
	cache := must(os.MkdirTemp(cmp.Or(*cacheDir, r.dir), "farsnap-bench-"))
	r.cleanups = slices.Insert(r.cleanups, 0, func() { _ = os.RemoveAll(cache) }) // after its client has ended
	return cache
}

func (r *run) cachingWorker(name, top, cache string) cachingWorker {
	switch name {
	case "local":
		check(os.CopyFS(cache, os.DirFS(top)))
		return local(cache)
	case "farsnap", "stores":
		check(lab.FinishCopy(top))
		w := &agentWorker{site: r.up("directory:"+filepath.Dir(top)+"/*", "--workers=1"), cache: cache}
		w.warm()
		if name == "farsnap" {
			w.configure(0, func(a *config.Agent) { a.Disk = config.DiskCache{Dirs: []string{cache}, Capacity: diskCacheBytes} })
		}
		return w
	case "juicefs":
		return r.juiceFS(top, cache)
	}
	panic(failure{fmt.Errorf("no system is called %q; name local, farsnap, stores or juicefs", name)})
}

// dropPages takes the files below a directory out of the page cache.
func dropPages(dir string) {
	top := must(os.Open(dir))
	defer top.Close()
	check(unix.Syncfs(int(top.Fd())))
	check(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		f := must(os.Open(path))
		defer f.Close()
		return cmp.Or(err, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
	}))
}

func cpuOf(pid int) float64 { return must(must(procfs.NewProc(pid)).Stat()).CPUTime() }

func (l local) restart() string     { dropPages(string(l)); return string(l) }
func (local) cpuSeconds() float64   { return 0 }
func (local) fetchedBytes() float64 { return 0 }

func (s *site) configure(worker int, change func(*config.Agent)) {
	cfg := must(config.Load(s.cluster.WorkerConfig(worker)))
	change(cfg.Agent)
	check(cfg.Save(cfg.Path))
}

func (s *site) restartAgent(worker int) {
	name := fmt.Sprint("worker-", worker)
	check(s.cluster.Stop(name))
	s.output(*program, "lab", "start", s.cluster.Dir, name)
}

type agentWorker struct {
	*site
	cache, at string
}

func (w *agentWorker) restart() string {
	if w.at != "" {
		w.output(*program, "unmount", w.at, "--config", w.cluster.WorkerConfig(0))
	}
	w.restartAgent(0)
	dropPages(w.cache)
	w.at = w.mount()
	return w.at
}

func (w *agentWorker) cpuSeconds() (total float64) {
	for _, name := range must(w.cluster.Names(lab.All)) {
		total += cpuOf(w.cluster.PID(name))
	}
	agent := w.cluster.PID("worker-0")
	for _, p := range must(procfs.AllProcs()) {
		if stat, err := p.Stat(); err == nil && stat.PPID == agent { // its porter and loader
			total += stat.CPUTime()
		}
	}
	return total
}

func (w *agentWorker) fetchedBytes() float64 { return w.siteBytes(0) }

// siteBytes returns what a worker's only view has taken from the site.
func (s *site) siteBytes(worker int) float64 {
	var status struct {
		Views []struct {
			Stats struct {
				SiteBytes float64 `json:"site_bytes"`
			}
		}
	}
	check(json.Unmarshal(s.output(*program, "status", "--json", "--config", s.cluster.WorkerConfig(worker)), &status))
	return status.Views[0].Stats.SiteBytes
}

// juice has its metadata in a Redis, and its objects in a directory, both on this machine.
type juice struct {
	*run
	meta, cache, at string
	redis, client   int
}

func (r *run) juiceFS(top, cache string) *juice {
	host := loopback()
	j := &juice{run: r, meta: "redis://" + host + ":6379/1", cache: cache}
	j.redis = r.daemon("--protected-mode no --bind "+host, "redis-server", "--save", "", "--dir", r.newDir())
	r.awaitPort(host + ":6379")
	r.output("juicefs", "format", "--no-agent", "--storage=file", "--bucket="+r.newDir()+"/", j.meta, "bench")
	r.output("cp", "-r", top+"/.", j.mountWith("--cache-size=0"))
	return j
}

func (j *juice) mountWith(flags string) string {
	if j.at != "" {
		check(unix.Unmount(j.at, 0))
		j.await(func() { expect(unix.Kill(j.client, 0) != nil, "juicefs doesn't end") })
	}
	dropPages(j.cache)
	j.at = j.newDir()
	j.fuse(j.at, "--no-agent --no-usage-report --no-syslog --backup-meta=0 --metrics=127.0.0.1:0 "+flags, "juicefs", "mount", j.meta, j.at, "--cache-dir="+j.cache)
	var settings struct{ Pid int } // of the child that serves
	check(json.Unmarshal(must(os.ReadFile(j.at+"/.config")), &settings))
	j.client = settings.Pid
	return j.at
}

func (j *juice) restart() string {
	return j.mountWith(fmt.Sprint("--read-only --attr-cache=1h --entry-cache=1h --dir-entry-cache=1h --open-cache=1h --free-space-ratio=0.01 --cache-size=", diskCacheBytes>>20))
}

func (j *juice) cpuSeconds() float64 { return cpuOf(j.redis) + cpuOf(j.client) }

func (j *juice) fetchedBytes() (total float64) {
	for line := range strings.Lines(string(must(os.ReadFile(j.at + "/.stats")))) {
		if strings.HasPrefix(line, "juicefs_object_request_data_bytes_GET") {
			total += must(strconv.ParseFloat(strings.Fields(line)[1], 64))
		}
	}
	return total
}
