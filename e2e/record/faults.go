package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	kill = syscall.SIGKILL
	// mending is how long a loss may take to mend while other faults go on.
	mending = 4 * time.Minute
)

// strike is one fault at one site.
type strike struct {
	*site
	rng   *rand.Rand
	kind  string
	locks []*sync.Mutex
	hit   []*machine
	began int64
}

type faultKind struct {
	name   string
	weight int // in the usual mix
	do     func(*strike)
}

var faultKinds = []faultKind{
	{"kill", 6, func(f *strike) { f.restart(kill, f.anyMachine()) }},
	{"term", 2, func(f *strike) { f.restart(syscall.SIGTERM, f.anyMachine()) }},
	{"kill-many", 2, func(f *strike) { f.restart(kill, f.some(f.nodes)...) }},
	{"pause", 4, (*strike).pause},
	{"cut", 3, func(f *strike) { f.cut([]*machine{f.anyMachine()}, f.machines()) }},
	{"split", 4, func(f *strike) { f.cut([]*machine{f.anyMachine()}, f.some(f.machines())) }},
	{"link-cut", 2, func(f *strike) { f.cut([]*machine{f.source}, f.nodes) }},
	{"power", 3, func(f *strike) { f.power(f.anyServer()) }},
	{"blackout", 1, func(f *strike) { f.power(f.nodes...) }},
	{"full-disk", 2, (*strike).fullDisk},
	{"stalled-disk", 2, (*strike).stalledDisk},
	{"no-files", 2, (*strike).noFiles},
	{"unmount", 2, (*strike).unmount},
	{"lose-node", 4, func(f *strike) { f.loseNode(false) }},
	{"retire", 3, func(f *strike) { f.loseNode(true) }},
	{"lose-catalogs", 2, (*strike).loseCatalogs},
	{"lose-majority", 2, (*strike).loseMajority},
	{"retire-dead", 2, (*strike).retireDead},
	{"lose-source", 2, (*strike).loseSource},
	{"retire-two", 1, (*strike).retireTwo},
	{"flip-bits", 2, (*strike).flipBits},
	{"offline", 2, (*strike).offline},
	{"source-power", 0, func(f *strike) { f.power(f.source) }},
	// These two excuse the errors of older pins, and so would hide other faults' harm.
	{"break", 0, (*strike).breakHolds},
	{"takeover", 0, (*strike).takeover},
}

func faultNames(all bool) (names []string) {
	for _, k := range faultKinds {
		if all || k.weight > 0 {
			names = append(names, k.name)
		}
	}
	return names
}

func (r *run) keepFaulting(ctx context.Context, rng *rand.Rand) {
	asked := strings.Split(strings.ReplaceAll(r.faults, "usual", strings.Join(faultNames(false), ",")), ",")
	mix := []faultKind{{do: func(*strike) {}}}
	for _, name := range asked {
		if i := slices.IndexFunc(faultKinds, func(k faultKind) bool { return k.name == name }); i >= 0 {
			mix = append(mix, slices.Repeat(faultKinds[i:i+1], max(faultKinds[i].weight, 1))...)
		} else if name != "none" {
			must(fmt.Errorf("%q is no kind of fault", name))
		}
	}
	for sleep(ctx, time.Second+upTo(rng, 10)) {
		kind := pick(rng, mix)
		f := &strike{site: pick(rng, r.sites), rng: rng, kind: kind.name}
		kind.do(f)
		f.healed()
		for _, lock := range f.locks {
			lock.Unlock()
		}
	}
}

// lock reports whether the fault may go ahead. It is left out if another is in its way.
func (f *strike) lock(lock *sync.Mutex) bool {
	if !lock.TryLock() {
		return false
	}
	f.locks = append(f.locks, lock)
	return true
}

// take waits for machines. The order prevents deadlock.
func (f *strike) take(machines ...*machine) {
	f.hit = slices.SortedFunc(slices.Values(machines), func(a, b *machine) int { return a.port - b.port })
	for _, m := range f.hit {
		m.busy.Lock()
	}
	f.began = now()
}

func (f *strike) healed() {
	var names []string
	var role string
	for _, m := range f.hit {
		if names = append(names, m.name); m.store {
			role = "store"
		}
		m.busy.Unlock()
	}
	if f.hit = nil; names != nil {
		f.rec.add(event{Kind: "fault", Site: f.name, Name: f.kind, Check: role, Who: strings.Join(names, " "), Start: f.began, End: now()})
	}
}

// step is the run's, but marks the time as one in which a loss is being mended.
func (f *strike) step(check, what string, limit time.Duration, try func() error) bool {
	e := event{Kind: "step", Site: f.name, Check: check, Name: what, Start: now()}
	err := within(limit, try)
	f.rec.add(e.ended(err))
	return err == nil
}

func (f *strike) wait() { time.Sleep(upTo(f.rng, f.longest.Seconds())) }

func (f *strike) anyServer() *machine {
	return pick(f.rng, append([]*machine{f.source, f.source}, f.nodes...))
}

// anyDisk returns a server whose disk and limits can be reached from here.
func (f *strike) anyDisk() *machine {
	if f.guest != nil {
		return pick(f.rng, f.nodes)
	}
	return f.anyServer()
}

func (f *strike) anyMachine() *machine {
	if f.rng.IntN(5) == 0 {
		return pick(f.rng, f.workers)
	}
	return f.anyServer()
}

func (f *strike) some(of []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(of), func(*machine) bool { return f.rng.IntN(2) == 0 })
}

func (f *strike) stopAll(signal syscall.Signal) {
	for _, m := range f.hit {
		m.stop(signal)
	}
}

func (f *strike) startAll() {
	f.wait()
	for _, i := range f.rng.Perm(len(f.hit)) {
		f.hit[i].start()
		time.Sleep(upTo(f.rng, 2))
	}
}

func (f *strike) restart(signal syscall.Signal, machines ...*machine) {
	f.take(machines...)
	f.stopAll(signal)
	f.startAll()
}

func (f *strike) pause() {
	f.take(f.anyMachine())
	f.hit[0].signal(syscall.SIGSTOP)
	f.wait()
	f.hit[0].signal(syscall.SIGCONT)
}

// serial tells apart the backups and firewall tables of faults that overlap.
var serial atomic.Int64

// cut drops the packets of connections that one side makes to the other, and usually of the reverse too.
func (f *strike) cut(these, those []*machine) {
	f.take(these...)
	table, rules := fmt.Sprint("cut", serial.Add(1)), ""
	drop := func(from, to *machine) {
		if from != to {
			rules += fmt.Sprintf("meta skgid %d tcp dport %d-%d drop;", from.port, to.port, to.port+1)
		}
	}
	ways := f.rng.IntN(5)
	for _, a := range these {
		for _, b := range those {
			if ways != 0 {
				drop(a, b)
			}
			if ways != 1 {
				drop(b, a)
			}
		}
	}
	sh("nft", "table inet "+table+" { chain out { type filter hook output priority 0;"+rules+" }; }")
	f.wait()
	sh("nft", "delete table inet "+table)
}

// power loses all that the machines hadn't synced.
func (f *strike) power(machines ...*machine) {
	const shutdown, noLogFlush = 0x8004587d, 2
	if f.take(machines...); machines[0].inGuest() {
		f.guest.cutPower()
		f.guest.boot()
		f.source.start()
		_ = within(time.Minute, f.catchesUp()) // It would otherwise seldom be up. Other faults may be in the way.
		return
	}
	for _, m := range f.hit {
		m.signal(syscall.SIGSTOP)
	}
	for _, m := range f.hit {
		dir, err := os.Open(m.dir())
		must(err)
		must(errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, noLogFlush), dir.Close()))
	}
	f.stopAll(kill)
	for _, m := range f.hit { // A copy, since jobs' namespaces keep the stopped file system alive.
		sh("umount", "-l", m.dir())
		sh("cp", "--sparse=always", m.dir()+".img", m.dir()+".new")
		sh("mv", m.dir()+".new", m.dir()+".img")
		sh("mount", "-o", "loop,discard", m.dir()+".img", m.dir())
	}
	f.startAll()
}

// fullDisk spares stores that aren't meant to evict.
func (f *strike) fullDisk() {
	if m := f.anyDisk(); !m.store || f.tight {
		f.take(m)
		filler, err := os.Create(m.dir() + "/filler")
		must(err)
		for size, step := int64(0), int64(1<<30); step >= 4096; {
			if unix.Fallocate(int(filler.Fd()), 0, size, step) == nil {
				size += step
			} else {
				step /= 2
			}
		}
		f.wait()
		must(errors.Join(filler.Close(), os.Remove(filler.Name())))
	}
}

func (f *strike) stalledDisk() {
	f.take(f.anyDisk())
	sh("fsfreeze", "-f", f.hit[0].dir())
	f.wait()
	sh("fsfreeze", "-u", f.hit[0].dir())
}

// noFiles makes every open fail for a while, which stands for a passing read error.
func (f *strike) noFiles() {
	f.take(f.anyDisk())
	var was unix.Rlimit
	if p := f.hit[0].process.Load(); p != nil && unix.Prlimit(p.Pid, unix.RLIMIT_NOFILE, nil, &was) == nil {
		_ = unix.Prlimit(p.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: was.Max}, nil) // It may exit.
		f.wait()
		if f.hit[0].process.Load() == p {
			_ = unix.Prlimit(p.Pid, unix.RLIMIT_NOFILE, &was, nil)
		}
	}
}

func (f *strike) unmount() {
	if f.driver != "directory" {
		return
	}
	f.take(f.source)
	sh("umount", "-l", f.path("disks", "shown"))
	if f.rng.IntN(2) == 0 {
		f.stopAll(kill)
		f.startAll()
	}
	f.wait()
	sh("mount", "--bind", f.tree.snapshots, f.path("disks", "shown"))
}

// lose empties the machines' directories, or puts back a backup from a while before.
func (f *strike) lose(machines ...*machine) {
	restore, backup := f.rng.IntN(2) == 0, f.path("backups", fmt.Sprint(serial.Add(1), "-"))
	if kind := f.kind; restore {
		f.kind = "backup"
		f.take(machines...)
		f.stopAll(kill)
		for _, m := range f.hit {
			sh(m.there("cp", "-a", m.data(), backup+m.name)...)
			if m.inGuest() {
				sh(m.there("zpool", "sync")...)
			}
			m.start()
		}
		f.healed()
		time.Sleep(5 * time.Second)
		f.wait()
		f.kind = kind + "/restore"
	}
	f.take(machines...)
	f.stopAll(kill)
	for _, m := range f.hit {
		if sh(m.there("rm", "-rf", m.data())...); restore && (m == f.hit[0] || f.rng.IntN(4) > 0) { // Some backups are lost.
			sh(m.there("mv", backup+m.name, m.data())...)
		}
	}
	f.startAll()
	f.healed()
}

func (f *strike) loseNode(retire bool) {
	m := pick(f.rng, f.nodes)
	if m.store && (retire && f.tight || !f.lock(&f.storeLoss)) || (m.voter || m.mirror && retire) && !f.lock(&f.catalogLoss) {
		return
	}
	if retire {
		f.retire(m)
	} else {
		f.lose(m)
	}
	time.Sleep(5 * time.Second)
	if m.voter {
		f.step("recovers", m.name+" catches up", mending, f.catchesUp())
	}
	if m.store {
		f.step("recovers", m.name+" is refilled", mending, func() error { return f.whole("store", 0) })
	}
}

// retire takes a node out, and adds it again with an empty disk.
func (f *strike) retire(m *machine) {
	asker := f.voters()[0]
	if asker == m {
		asker = f.voters()[1]
	}
	var gone bool
	f.step("recovers", m.name+" retires", mending, func() error {
		err := asker.ask(mending, 0, nil, "retire", m.name)
		f.rec.add(event{Kind: "try", Site: f.name, Name: "retire", Who: m.name}.ended(err))
		gone = err == nil
		return err
	})
	if gone {
		f.take(m)
		f.stopAll(kill)
		must(os.RemoveAll(m.data()))
		f.startAll()
		f.healed()
	}
}

func (f *strike) loseCatalogs() {
	// Where half of the stores can go on alone, one of them may be the only witness.
	if f.combined || !f.lock(&f.history) || !f.lock(&f.catalogLoss) || f.storeCount%2 == 0 && !f.lock(&f.storeLoss) {
		return
	}
	f.lose(f.those(func(m *machine) bool { return m.voter || m.mirror && f.rng.IntN(2) == 0 })...)
	if mirror := f.nodes[len(f.nodes)-1]; !f.step("mirror-stays", "the site lists its mirror", time.Minute+2*f.longest, f.listsMirror) {
		f.kind = "kill" // The run can then go on to its other checks.
		f.restart(kill, mirror)
		f.healed()
	}
	f.step("recovers", "the catalog nodes catch up", mending, f.catchesUp())
}

func (f *strike) loseMajority() {
	if f.combined || !f.lock(&f.history) || !f.lock(&f.catalogLoss) || f.storeCount%2 == 0 && !f.lock(&f.storeLoss) {
		return
	}
	spared := pick(f.rng, f.voters())
	f.lose(f.those(func(m *machine) bool { return m.voter && m != spared })...)
	f.step("recovers", "the catalog nodes catch up", mending, f.catchesUp())
}

// retireDead gives up one node or two voters, and then adds them again with empty disks.
func (f *strike) retireDead() {
	asker := pick(f.rng, f.voters())
	dead := f.those(func(m *machine) bool { return m.voter && m != asker })
	if f.combined || f.rng.IntN(3) > 0 {
		dead = []*machine{pick(f.rng, f.those(func(m *machine) bool { return m != asker }))}
	}
	// Giving up a store just after a wipe could give up the only witness of a change.
	if !f.lock(&f.catalogLoss) || dead[0].store && !f.lock(&f.storeLoss) || len(dead) > 1 && !f.lock(&f.history) {
		return
	}
	args := []string{"retire", "--dead"}
	for _, m := range dead {
		args = append(args, m.name)
	}
	f.take(dead...)
	f.stopAll(kill)
	for _, m := range dead {
		must(os.RemoveAll(m.data()))
	}
	// Other faults may wait for these machines, while they hold some that this needs.
	f.rec.add(event{Kind: "try", Site: f.name, Name: strings.Join(args, " "), Start: now()}.ended(asker.ask(time.Minute, 0, nil, args...)))
	f.startAll()
	f.healed()
	time.Sleep(5 * time.Second)
	f.step("recovers", "the dead are replaced", mending, f.catchesUp())
	f.step("recovers", "the stores are refilled", mending, func() error { return f.whole("store", 0) })
}

func (s *site) listsMirror() error {
	st, err := s.status()
	for _, n := range st.Nodes {
		if strings.Contains(n.Name, "mirror") {
			return nil
		}
	}
	return errors.Join(err, fmt.Errorf("it has %v", st.Nodes))
}

func (f *strike) allCatchUp() {
	for _, s := range f.sites {
		f.step("recovers", s.name+" catches up after "+f.kind, mending, s.catchesUp())
	}
}

func (f *strike) loseSource() {
	if f.lock(&f.history) {
		f.lose(f.source)
		f.allCatchUp()
	}
}

func (f *strike) breakHolds() {
	f.take(f.source)
	_ = f.source.ask(time.Minute, 0, nil, "holds", "break", "--all") // There may be none to break.
}

// takeover leaves the source with nothing that a destination knows.
func (f *strike) takeover() {
	if f.driver == "directory" || f.guest != nil || !f.lock(&f.history) {
		return
	}
	f.take(f.source)
	f.stopAll(kill)
	sh("rm", "-r", f.source.data())
	_ = exec.Command("btrfs", append([]string{"subvolume", "delete"}, f.tree.taken()...)...).Run() // There may be none.
	f.startAll()
	f.healed()
	for _, s := range f.sites {
		caughtUp := s.catchesUp()
		f.step("recovers", s.name+" is taken over", mending, func() error {
			_ = f.source.ask(time.Minute, 0, nil, "takeover", s.name) // It fails until the site has called.
			return caughtUp()
		})
	}
}

// flipBits spoils some of a running store's files, and has `verify` repair them before another store may lose any.
func (f *strike) flipBits() {
	if !f.lock(&f.storeLoss) {
		return
	}
	f.take(pick(f.rng, f.stores()))
	var files []string
	_ = filepath.WalkDir(f.hit[0].data(), func(path string, _ fs.DirEntry, err error) error { // Files come and go.
		if err == nil && slices.Contains([]string{".seg", ".keep"}, filepath.Ext(path)) {
			files = append(files, path)
		}
		return nil
	})
	for i := 0; i < 20 && len(files) > 0; i++ {
		if file, err := os.OpenFile(pick(f.rng, files), os.O_RDWR, 0); err == nil {
			size, _ := file.Seek(0, io.SeekEnd)
			at, b := f.rng.Int64N(size+1), []byte{0}
			if _, err := file.ReadAt(b, at); err == nil {
				_, _ = file.WriteAt([]byte{b[0] ^ 1}, at)
			}
			must(file.Close())
		}
	}
	f.healed()
	f.wait()
	f.step("recovers", "verify repairs the flipped bits", mending, func() error { return f.voters()[0].ask(time.Minute, 0, nil, "verify") })
	time.Sleep(5 * time.Second)
	f.step("recovers", "the stores are refilled", mending, func() error { return f.whole("store", 0) })
}

// offline keeps the source stopped until the long pins have read again what they have read, and a new job has started.
func (f *strike) offline() {
	if f.tight || f.copies == 1 || !f.lock(&f.history) || !f.lock(&f.catalogLoss) || !f.lock(&f.storeLoss) {
		return
	}
	w := pick(f.rng, f.workers)
	f.take(f.source, w)
	f.stopAll(kill)
	w.start() // Its cache is empty.
	f.readOffline(w, 90*time.Second)
	f.source.start()
}

// retireTwo takes two stores out at once, and adds them again with empty disks.
func (f *strike) retireTwo() {
	if f.tight || f.combined || f.storeCount < 3 || !f.lock(&f.storeLoss) {
		return
	}
	stores := f.stores()
	f.rng.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	var both sync.WaitGroup
	for _, m := range stores[:2] {
		g := &strike{site: f.site, rng: rand.New(rand.NewPCG(f.rng.Uint64(), 0)), kind: f.kind}
		both.Go(func() { g.retire(m) })
	}
	both.Wait()
	time.Sleep(5 * time.Second)
	f.step("recovers", "the stores are refilled", mending, func() error { return f.whole("store", 0) })
}
