package main

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// power loses all that the machines hadn't synced.
func (f *strike) power(machines ...*machine) {
	if f.take(machines...); machines[0].inGuest() {
		f.guest.cutPower()
		f.guest.boot()
		f.source.start()
		_ = within(time.Minute, f.catchesUp()) // It would otherwise seldom be up. Other faults may be in the way.
		return
	}
	f.dropUnsynced()
	f.startAll()
}

func (f *strike) dropUnsynced() {
	var disks []string
	for _, m := range f.hit {
		m.signal(syscall.SIGSTOP)
		disks = append(disks, m.mounts()...)
	}
	for _, m := range f.hit {
		m.halt() // or it would see its disk fail
	}
	f.cutPower(disks)
}

// cutPower kills the daemons, and leaves those disks with what had been synced.
func (f *strike) cutPower(disks []string) {
	for _, at := range disks {
		shutDown(at)
	}
	f.stopAll(kill)
	for _, at := range disks { // A copy, since jobs' namespaces keep the stopped file system alive.
		sh("umount", "-l", at)
		sh("cp", "--sparse=always", at+".img", at+".new")
		sh("mv", at+".new", at+".img")
		sh("mount", "-o", "loop,discard", at+".img", at)
	}
}

// shutDown makes every read and write of a disk fail.
func shutDown(at string) {
	const shutdown, noLogFlush = 0x8004587d, 2
	dir, err := os.Open(at)
	must(err)
	must(errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, noLogFlush), dir.Close()))
}

// treePower cuts the power of the source and of its btrfs, which loses some last changes and replays others from its log.
func (f *strike) treePower() {
	if f.guest != nil || f.readers != nil {
		return
	}
	t, shelf := f.tree, f.path("disks", "shelf")
	f.take(f.source)
	t.mounted.Lock()
	for range f.rng.IntN(40) {
		t.syncing = f.rng.IntN(2) == 0
		t.change()
	}
	t.syncing = false
	f.source.halt()
	sh("fsfreeze", "-f", shelf)
	sh("cp", "--sparse=always", shelf+"/fs.img", shelf+".cut")
	sh("fsfreeze", "-u", shelf)
	f.dropUnsynced()
	for _, at := range []string{f.path("disks", "shown"), f.path("disks", "fs")} {
		sh("umount", "-l", at)
		must(errors.Join(os.Remove(at), os.Mkdir(at, 0o755))) // That unmounts it in jobs' namespaces too.
	}
	// While the old one lives, the copy would get another file system id.
	must(within(time.Minute, func() error {
		if out, err := exec.Command("losetup", "-j", shelf+"/fs.img").Output(); err != nil || len(out) > 0 {
			return errors.Join(err, errors.New("the tree's old disk is still in use"))
		}
		return nil
	}))
	sh("mv", shelf+".cut", shelf+"/fs.img")
	sh("mount", "-o", "loop,discard", shelf+"/fs.img", f.path("disks", "fs"))
	t.show()
	t.publish()
	t.mounted.Unlock()
	f.startAll()
}

// fullDisk spares stores that aren't meant to evict.
func (f *strike) fullDisk() {
	if m := f.anyDisk(); !m.store || f.tight {
		f.take(m)
		f.fill(f.aDisk())
	}
}

// aDisk returns one of the machine's.
func (f *strike) aDisk() string {
	if m := f.hit[0]; m.drives != nil {
		return pick(f.rng, m.mounts())
	}
	return f.hit[0].dir()
}

func (f *strike) fill(at string) {
	filler, err := os.Create(at + "/filler")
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

func (f *strike) stalledDisk() {
	f.take(f.anyDisk())
	f.freeze(f.aDisk())
}

func (f *strike) freeze(at string) {
	sh("fsfreeze", "-f", at)
	f.wait()
	sh("fsfreeze", "-u", at)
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
	f.take(f.sources()...)
	sh("umount", "-l", f.path("disks", "shown"))
	if f.rng.IntN(2) == 0 {
		f.stopAll(kill)
		f.startAll()
	}
	f.wait()
	f.tree.show()
}

// flipBits spoils some of a running store's files, and has `verify` repair them before another store may lose any.
func (f *strike) flipBits() {
	if f.hasOneStore() || !f.lock(&f.storeLoss) {
		return
	}
	f.take(pick(f.rng, f.stores()))
	f.flip(20, func(path string) bool { return slices.Contains([]string{".seg", ".keep"}, filepath.Ext(path)) })
	f.healed()
	f.wait()
	f.step("recovers", "verify repairs the flipped bits", mending, func() error { return f.voters()[0].ask(time.Minute, 0, nil, "verify") })
	time.Sleep(5 * time.Second)
	f.step("recovers", "the stores are refilled", mending, func() error { return f.whole("store", 0) })
}

func (f *strike) flip(bits int, chosen func(path string) bool) {
	var files []string
	for _, at := range f.hit[0].mounts() {
		_ = filepath.WalkDir(at+"/data", func(path string, d fs.DirEntry, err error) error { // Files come and go.
			if err == nil && d.Type().IsRegular() && chosen(path) {
				files = append(files, path)
			}
			return nil
		})
	}
	f.flipIn(files, bits)
}

func (f *strike) flipIn(files []string, bits int) {
	for i := 0; i < bits && len(files) > 0; i++ {
		if file, err := os.OpenFile(pick(f.rng, files), os.O_RDWR, 0); err == nil {
			size, _ := file.Seek(0, io.SeekEnd)
			at, b := f.rng.Int64N(size+1), []byte{0}
			if _, err := file.ReadAt(b, at); err == nil {
				_, _ = file.WriteAt([]byte{b[0] ^ 1}, at)
			}
			must(file.Close())
		}
	}
}

// flipCatalog spoils a few bits of a stopped catalog node or source.
func (f *strike) flipCatalog() {
	m := f.anyDisk()
	if m.store || (m.verb == "source" || f.voterCount == 1) && !f.lock(&f.history) || m.verb != "source" && !f.lock(&f.catalogLoss) {
		return
	}
	f.take(m)
	f.stopAll(kill)
	f.flip(1+f.rng.IntN(6), func(string) bool { return true })
	f.startAll()
	f.healed()
	f.wait()
	// Damage that nothing has read yet would be taken for a later fault's. Of the source's machines, only the taker has `verify`.
	if m.verb != "source" || m == f.taker() {
		f.step("recovers", "verify repairs "+m.name, mending, func() error { return m.ask(time.Minute, 0, nil, "verify", "--all-snapshots") })
	}
	f.allCatchUp()
}

// stalledTree freezes the file system that the source replicates.
func (f *strike) stalledTree() {
	if f.guest == nil {
		f.take(f.source)
		f.freeze(f.path("disks", "fs"))
	}
}
