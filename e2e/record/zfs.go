package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const commandPort = sourcePort + 5

// datasets are the tree's. The children are mounted where their names say.
var datasets = []string{"tank/data", "tank/data/b", "tank/data/c"}

// guest is the emulated machine in which the source runs on OpenZFS. The destinations stay outside it.
type guest struct {
	*run
	qemu    *exec.Cmd
	off     chan struct{} // closed once that has exited
	crashes int           // at boot
	tunnel  atomic.Pointer[tunnel]
	changer atomic.Pointer[os.Process]
	still   atomic.Bool // the tree no longer changes
}

const guestInit = `#!/bin/sh
/bin/busybox --install -s /bin
mkdir -p /usr/bin /truth
ln -s /bin/env /usr/bin/env
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
ln -s /proc/self/fd /dev/fd
ip link set lo up
echo root:x:0:0::/:/bin/sh >/etc/passwd
for module in /modules/*; do insmod "$module"; done
ulimit -n 1048576
export PATH=/bin HOME=/tmp ZPOOL_IMPORT_UDEV_TIMEOUT_MS=0
set -e
until [ -e /dev/nvme0n1 ]; do sleep 1; done
if ! zpool import -f -d /dev tank; then
	printf 'n\np\n1\n\n\nw\n' | fdisk /dev/nvme0n1 # Without udev, zpool takes no whole disk.
	zpool create -O xattr=sa -O recordsize=16K tank /dev/nvme0n1p1
	zfs create -o mountpoint=%[1]s/disks tank/disks
	zfs create -o mountpoint=%[1]s/backups tank/backups
	mkdir %[1]s/disks/source
	for name in %[2]s; do zfs create $name; done
fi
exec %[1]s/record guest
`

func (g *guest) setUp() {
	root := g.path("guest")
	sh("mkdir", "-p", root+g.dir, root+filepath.Dir(filepath.Dir(g.source.config())))
	sh("cp", g.program, g.path("record"), root+g.dir)
	sh("cp", "-r", filepath.Dir(g.source.config()), root+filepath.Dir(g.source.config()))
	must(os.WriteFile(root+"/init", fmt.Appendf(nil, guestInit, g.dir, strings.Join(datasets, " ")), 0o755))
	sh("sh", "-c", `cd "$0" && { cat "$1/initramfs" && find . | cpio --quiet -o -H newc; } >"$2" && rm -r "$0"`, root, g.zfsMachine, g.path("disks", "initramfs"))
	sh("truncate", "-s", "4G", g.path("disks", "pool"))
	for _, port := range []int{sourcePort, commandPort} {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		must(err)
		go func() {
			for {
				conn, err := listener.Accept()
				must(err)
				if t := g.tunnel.Load(); t == nil || t.closed.Load() {
					_ = conn.Close()
				} else {
					t.join(t.last.Add(1), port, conn)
				}
			}
		}()
	}
	g.boot()
}

// boot returns once the pool is imported. scripts/test-zfs explains the kernel's arguments.
func (g *guest) boot() {
	shared := g.path("disks", fmt.Sprint("shared", serial.Add(1)))
	sh("truncate", "-s", fmt.Sprint(sharedSize), shared)
	g.qemu = exec.Command("qemu-system-x86_64", "-accel", "tcg,thread=multi", "-smp", fmt.Sprint(g.cpus), "-m", "3G",
		"-nodefaults", "-nic", "none", "-display", "none", "-no-reboot", "-serial", "file:"+g.path("logs", filepath.Base(shared)+".console"),
		"-kernel", g.zfsMachine+"/kernel", "-initrd", g.path("disks", "initramfs"),
		"-append", "console=ttyS0 loglevel=3 panic=-1 mitigations=off no_timer_check tsc=reliable norandmaps init_on_alloc=0",
		"-drive", "file="+g.path("disks", "pool")+",format=raw,if=none,id=disk,cache=unsafe", "-device", "nvme,drive=disk,serial=1",
		"-object", fmt.Sprint("memory-backend-file,id=shared,share=on,size=", sharedSize, ",mem-path=", shared), "-device", "ivshmem-plain,memdev=shared,addr=9")
	g.qemu.Stderr = os.Stderr
	must(g.qemu.Start())
	t, qemu, off := newTunnel(shared, false), g.qemu, make(chan struct{})
	go t.serve()
	go func() {
		_ = qemu.Wait()
		if t.in.written.Load() > 0 && !t.closed.Load() {
			must(errors.New("the emulated machine has crashed; its console is among the logs"))
		}
		t.closed.Store(true)
		close(off)
	}()
	g.off = off
	must(within(5*time.Minute, func() error {
		if t.in.written.Load() == 0 && !t.closed.Load() {
			return errors.New("the emulated machine didn't start; its console is among the logs")
		}
		return nil
	}))
	if t.closed.Load() { // With several CPUs, QEMU 7.2 can crash a kernel that patches itself.
		if g.crashes++; g.crashes > 5 {
			must(errors.New("the emulated machine keeps crashing as it boots; its consoles are among the logs"))
		}
		g.boot()
		return
	}
	g.tunnel.Store(t)
	changer := exec.Command(g.path("record"), "remote", g.path("record"), "zfs-tree", fmt.Sprint(g.seed+uint64(serial.Load())), fmt.Sprint(g.still.Load()), fmt.Sprint(g.sparse))
	out, err := changer.StdoutPipe()
	changer.Stderr = os.Stderr
	must(errors.Join(err, changer.Start()))
	g.changer.Store(changer.Process)
	in := json.NewDecoder(out)
	must(in.Decode(&event{})) // The tree is there.
	go func() {
		for e := (event{}); in.Decode(&e) == nil; e = (event{}) {
			g.tree.generation.Store(max(g.tree.generation.Load(), e.Generation))
			g.rec.add(e.ended(nil))
		}
		if err := changer.Wait(); !t.closed.Load() {
			must(fmt.Errorf("the tree's changer has ended: %w", err))
		}
	}()
}

// cutPower loses all that the pool hadn't written.
func (g *guest) cutPower() {
	g.source.process.Store(nil)
	g.tunnel.Load().closed.Store(true)
	must(g.qemu.Process.Kill())
	<-g.off
	<-g.source.exited
}

func (g *guest) keepChanging(ctx context.Context) {
	<-ctx.Done()
	g.still.Store(true)
	must(g.changer.Load().Signal(syscall.SIGTERM))
}

// inGuest reports whether the machine is the emulated one. Its processes then have stand-ins here, which pass on signals.
func (m *machine) inGuest() bool { return m.guest != nil && m == m.source }

// standIns are the signals by which a stand-in learns of those that it can't catch.
var standIns = map[syscall.Signal]syscall.Signal{kill: syscall.SIGUSR1, syscall.SIGSTOP: syscall.SIGUSR2, syscall.SIGCONT: syscall.SIGCONT, syscall.SIGTERM: syscall.SIGTERM, syscall.SIGQUIT: syscall.SIGQUIT}

func (m *machine) spoken(signal syscall.Signal) syscall.Signal {
	if m.inGuest() {
		return standIns[signal]
	}
	return signal
}

// there returns the arguments that run a command on that machine.
func (m *machine) there(args ...string) []string {
	if m.inGuest() {
		return append([]string{m.path("record"), "remote", "env", "FARSNAP_CONFIG=" + m.config()}, args...)
	}
	return args
}

// message goes between a stand-in and its process.
type message struct {
	Args      []string
	Signal    syscall.Signal
	Out, Said []byte
	Status    *int
}

// remote is a stand-in.
func remote(args []string) {
	signals := make(chan os.Signal, 8)
	for _, spoken := range standIns {
		signal.Notify(signals, spoken)
	}
	conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", commandPort))
	must(err)
	in, out := json.NewDecoder(conn), json.NewEncoder(conn)
	must(out.Encode(message{Args: args}))
	go func() {
		for got := range signals {
			for meant, spoken := range standIns {
				if got == spoken {
					must(out.Encode(message{Signal: meant}))
				}
			}
		}
	}()
	for m := (message{}); in.Decode(&m) == nil; m = (message{}) {
		_, _ = os.Stdout.Write(m.Out)
		_, _ = os.Stderr.Write(m.Said)
		if m.Status != nil {
			os.Exit(*m.Status)
		}
	}
	os.Exit(1)
}

type writerFunc func([]byte) error

func (f writerFunc) Write(b []byte) (int, error) { return len(b), f(b) }

// serveGuest runs in the emulated machine, and starts the stand-ins' processes.
func serveGuest() {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", commandPort))
	must(err)
	t := newTunnel("/sys/bus/pci/devices/0000:00:09.0/resource2", true)
	t.send(0, 0, nil) // It is up.
	go t.serve()
	for {
		conn, err := listener.Accept()
		must(err)
		go serveCommand(conn)
	}
}

func serveCommand(conn io.ReadWriteCloser) {
	defer conn.Close()
	var m message
	var mu sync.Mutex
	in := json.NewDecoder(conn)
	say := func(m message) error { mu.Lock(); defer mu.Unlock(); return json.NewEncoder(conn).Encode(m) }
	if in.Decode(&m) != nil {
		return
	}
	cmd := exec.Command(m.Args[0], m.Args[1:]...)
	cmd.Stdout = writerFunc(func(b []byte) error { return say(message{Out: b}) })
	cmd.Stderr = writerFunc(func(b []byte) error { return say(message{Said: b}) })
	cmd.WaitDelay = time.Second
	must(cmd.Start())
	go func() {
		for in.Decode(&m) == nil {
			_ = cmd.Process.Signal(m.Signal) // It may have just exited.
		}
		_ = cmd.Process.Kill()
	}()
	_ = cmd.Wait()
	status := cmd.ProcessState.ExitCode() & 255
	_ = say(message{Status: &status})
}

// zfsTree runs in the emulated machine. It changes the tree until SIGTERM, and prints the truth of each snapshot.
func zfsTree(seed, still, sparse string) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	r := &run{options: options{driver: "zfs", sparse: sparse == "true"}, rec: &recorder{out: json.NewEncoder(os.Stdout)}}
	r.seed, _ = strconv.ParseUint(seed, 10, 64)
	t := &tree{run: r, rng: r.random("tree"), live: "/" + datasets[0]}
	if target, err := os.Readlink(filepath.Join(t.live, generationLink)); err != nil {
		t.fill()
		sh("zpool", "sync")
	} else {
		generation, _ := strconv.ParseInt(target, 10, 64)
		t.generation.Store(generation)
	}
	r.rec.add(event{Kind: "ready"})
	if still == "false" {
		go t.keepChanging(ctx)
	}
	uuid := regexp.MustCompile(`:v2:(\w{8})(\w{4})(\w{4})(\w{4})(\w{12}):`)
	for seen := map[string]bool{}; ; time.Sleep(300 * time.Millisecond) {
		names, _ := exec.Command("zfs", "list", "-Ho", "name", "-t", "snapshot", "-S", "createtxg", datasets[0]).Output()
		fresh := slices.DeleteFunc(strings.Fields(string(names)), func(name string) bool { return seen[name] })
		if len(fresh) == 0 {
			continue
		}
		tags, _ := exec.Command("zfs", "holds", "-H", fresh[0]).Output() // It may have gone, or be yet to get its hold.
		if found := uuid.FindStringSubmatch(string(tags)); found != nil {
			truth, ok := zfsTruth(strings.TrimPrefix(fresh[0], datasets[0]))
			if truth.UUID, seen[fresh[0]] = strings.Join(found[1:], "-"), true; ok {
				r.rec.add(truth)
			}
		}
	}
}

// zfsTruth mounts each dataset's snapshot at its place.
func zfsTruth(snapshot string) (truth event, ok bool) {
	for _, name := range datasets {
		at := "/truth" + strings.TrimPrefix(name, datasets[0])
		if syscall.Mount(name+snapshot, at, "zfs", syscall.MS_RDONLY, "") != nil {
			return truth, false
		}
		defer func() { must(syscall.Unmount(at, syscall.MNT_DETACH)) }()
	}
	return truthOf("/truth")
}
