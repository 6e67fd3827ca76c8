package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// servers is how many machines of a run apart are no workers: the source, three voters, four stores and a mirror.
const servers = 9

// pulseGap is how closely a machine's death is known.
const pulseGap = 20 * time.Millisecond

// part is one life of one machine, in a run on separate machines. It ends with a fault from outside.
type part struct {
	*site // has only this machine
	self  *machine
	life  int
	until time.Time // when the load ends
	link  string    // the source's address
}

// apart runs one step of a record on separate machines. See README.md.
func apart(args []string) int {
	r := &run{options: options{driver: "btrfs", sites: 1, voterCount: 3, storeCount: 4, disks: 1, copies: 2,
		caches: true, crowd: 6, clones: true, orders: true, layers: true, results: true}}
	flags := flag.NewFlagSet("apart deal|play|judge", flag.ExitOnError)
	flags.StringVar(&r.dir, "dir", "", "the run's directory, which has the same absolute path on all machines")
	flags.Uint64Var(&r.seed, "seed", 1, "the same on all machines")
	list := flags.String("hosts", "", "with commas: the source, three voters, four stores, a mirror, and at least three workers")
	program := flags.String("farsnap", "", "for deal, the program to test")
	index := flags.Int("as", -1, "for play, this machine's place among the hosts, from 0")
	disk := flags.String("disk", "", "for play, a directory that loses unsynced writes with the power")
	logs := flags.String("logs", "", "for play, a directory that loses nothing; for judge, one with the files of all those")
	until := flags.Int64("until", 0, "for play, the Unix time at which the load ends")
	must(flags.Parse(args[1:]))
	hosts := strings.Split(*list, ",")
	if r.workerCount = len(hosts) - servers; r.workerCount < 3 || !filepath.IsAbs(r.dir) {
		must(fmt.Errorf("give an absolute -dir, and at least %d -hosts", servers+3))
	}
	r.program, r.rec = r.path("farsnap"), newRecorder(os.DevNull)
	switch args[0] {
	case "deal":
		r.deal(*program, hosts)
	case "judge":
		return judgeFile(r.merge(*logs))
	case "play":
		if *index < 0 || *index >= len(hosts) || *disk == "" || *logs == "" || *until == 0 {
			must(errors.New("play needs -as, -disk, -logs and -until"))
		} else if os.Getenv(inside) == "" {
			r.enclose(*logs)
		}
		r.play(*index, hosts[0], *disk, *logs, time.Unix(*until, 0))
	default:
		must(fmt.Errorf("%q is none of deal, play and judge", args[0]))
	}
	return 0
}

var loopbackAddress = regexp.MustCompile(`(\w*listen = )?'127\.0\.0\.1:(\d+)'`)

// deal fills the run's directory with the programs, certificates and configs, in which each port gets its machine's host.
func (r *run) deal(program string, hosts []string) {
	self, err := os.Executable()
	must(errors.Join(err, os.Mkdir(r.dir, 0o755)))
	sh("install", "-m755", self, r.path("record"))
	sh("install", "-m755", program, r.program)
	sh("mkdir", r.path("logs"), r.path("at"), r.path("disks"))
	r.tree = r.treeApart()
	r.layOut()
	r.writeConfigs()
	hostOf := map[string]string{}
	for i, m := range r.machines() {
		hostOf[fmt.Sprint(m.port)], hostOf[fmt.Sprint(m.port+1)] = hosts[i], hosts[i]
	}
	for _, m := range r.machines() {
		config, err := os.ReadFile(m.config())
		text := loopbackAddress.ReplaceAllStringFunc(string(config), func(found string) string {
			match := loopbackAddress.FindStringSubmatch(found)
			key, port := match[1], match[2]
			there := fmt.Sprintf("'%s:%s'", hostOf[port], port)
			switch {
			case hostOf[port] == "": // It serves the metrics.
				return found
			case key == "":
				return there
			case m.verb == "node":
				return key + "':" + port + "'\n" + strings.Replace(key, "listen", "advertise", 1) + there
			}
			return key + "':" + port + "'"
		})
		text = strings.Replace(text, "'700 MB'", "'3 GB'", 1) // A store must not evict.
		must(errors.Join(err, os.WriteFile(m.config(), []byte(text), 0o644)))
	}
}

// enclose runs this program again in namespaces of its own, so that its mounts end with it, as at a reboot.
// It does nothing while an earlier life goes on, so after a fault one command can go to all machines.
func (r *run) enclose(logs string) {
	flock, err := exec.LookPath("flock")
	must(err)
	args := []string{"flock", "--nonblock", "--conflict-exit-code=0", logs,
		"unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "--propagation=private",
		"sh", "-c", `"$@"; exit $?`, "sh", r.path("record")}
	must(syscall.Exec(flock, append(args, os.Args[1:]...), append(os.Environ(), inside+"="+r.dir)))
}

// play starts one machine's daemon and load, and never returns.
func (r *run) play(index int, source, disk, logs string, until time.Time) {
	sh("mount", "--mkdir", "--bind", disk, r.path("disks"))
	sh("mount", "--mkdir", "--bind", logs, r.path("logs"))
	sh("install", "-d", "-m755", r.path("disks"), r.path("at"))
	sh("sh", "-c", `cat $0/uuid >"$1" && mount --bind "$1" $0/boot_id`, "/proc/sys/kernel/random", r.path("boot"))
	r.layOut()
	p := &part{site: &site{run: r, name: r.sites[0].name}, self: r.machines()[index], until: until, link: fmt.Sprint(source, ":", sourcePort)}
	var earlier []event
	for _, file := range p.self.records(r.path("logs")) {
		earlier = append(earlier, readRecord(file)...)
		p.life++
	}
	r.rec = newRecorder(p.file(fmt.Sprintf("%03d.jsonl", p.life)))
	views.Store(int64(index*1000+p.life) * 1e6)
	serial.Store(views.Load())
	for _, at := range p.self.mounts() {
		must(os.MkdirAll(at, 0o755))
	}
	places := []string{p.self.dir()}
	if p.self == r.source {
		places = append(places, p.mountTree())
	}
	p.recordDeath(places)
	go p.keepPulse(places)
	p.self.eraseCache()
	p.self.start()
	go p.keepCounters()
	switch {
	case p.self == r.source:
		p.playSource()
	case p.self.verb == "agent":
		p.playWorker(earlier)
	case p.self == r.sites[0].nodes[0]:
		time.Sleep(time.Until(until.Add(settling)))
		s := r.sites[0]
		r.step("recovers", "all nodes serve", time.Minute, func() error { return errors.Join(s.whole("catalog", 1), s.whole("store", 0)) })
		r.step("verifies", s.name+" is sound", 0, func() error { return p.self.verifies(nil, "--all-snapshots", "--contents") })
	}
	r.rec.add(event{Kind: "done", Who: p.self.name, End: now()})
	select {}
}

// file names one of this machine's among the logs.
func (p *part) file(suffix string) string { return p.path("logs", p.self.name+"."+suffix) }

// records has one file for each life, in order.
func (m *machine) records(logs string) []string {
	files, _ := filepath.Glob(filepath.Join(logs, m.name+".*.jsonl")) // The pattern is sound.
	return files
}

// keepPulse writes the time, without a sync, to the logs and to each place. The next life sees when this one ended, and what was dropped.
func (p *part) keepPulse(places []string) {
	var files []*os.File
	for _, path := range append(pulsesIn(places), p.file("pulse")) {
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
		must(err)
		files = append(files, f)
	}
	for range time.Tick(pulseGap) {
		text := fmt.Append(nil, now())
		for _, f := range files {
			_, _ = f.WriteAt(text, 0) // The disk may go a moment before the program.
		}
	}
}

func pulsesIn(places []string) (paths []string) {
	for _, place := range places {
		paths = append(paths, place+"/pulse")
	}
	return paths
}

func readPulse(path string) int64 {
	text, _ := os.ReadFile(path) // It may be lost.
	at, _ := strconv.ParseInt(string(text), 10, 64)
	return at
}

// recordDeath records the fault that ended the last life, and whether all places lost writes in it.
func (p *part) recordDeath(places []string) {
	if p.life == 0 {
		return
	}
	e := event{Kind: "fault", Site: p.name, Name: "power/kept", Who: p.self.name, Start: readPulse(p.file("pulse")), End: now()}
	if !slices.ContainsFunc(pulsesIn(places), func(path string) bool { return readPulse(path) >= e.Start }) {
		e.Name = "power"
	}
	if p.self.store {
		e.Check = "store"
	}
	p.rec.add(e)
}

// keepCounters saves the daemon's as it goes, since a life has no last words.
func (p *part) keepCounters() {
	go p.self.keepScraping()
	for range time.Tick(2 * time.Second) {
		if text, ok := p.scraped.Load(p.self.process.Load()); ok {
			must(os.WriteFile(p.file(fmt.Sprint(p.life, ".metrics")), []byte(text.(string)), 0o644))
		}
	}
}
