package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"farsnap/internal/lab"
)

// system shows a directory at the far end of the link.
type system interface {
	// mount returns a path that shows the directory. Each has a cache of its own.
	mount() string
	// warm brings all contents over the link.
	warm()
}

// serve has the named system serve a directory, which is alone in its parent.
func (r *run) serve(name, dir string) system {
	switch name {
	case "local":
		return local(dir)
	case "farsnap", "look-ahead":
		check(lab.FinishCopy(dir))
		s := r.up("directory:"+filepath.Dir(dir)+"/*", "--workers=5")
		s.lookAhead = name == "look-ahead"
		return s
	case "rclone", "rclone-stream":
		return &rclone{r, r.export(dir, "webdav") + "/" + filepath.Base(dir), rcloneFlags[name]}
	case "seaweedfs":
		return r.seaweed(dir)
	case "rsync":
		return r.rsync(dir)
	}
	panic(failure{fmt.Errorf("no system is called %q; name local, farsnap, look-ahead, rclone, rclone-stream, seaweedfs or rsync", name)})
}

type local string

func (l local) mount() string { return string(l) }
func (local) warm()           {}

// loopback returns an address of its own for a peer, whose usual ports are then free.
func loopback() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250))
}

func (r *run) awaitPort(address string) {
	r.await(func() { must(net.Dial("tcp", address)).Close() })
}

// fuse starts a peer's mount daemon, and returns once dir shows something.
func (r *run) fuse(dir, flags string, args ...string) string {
	r.laterRun("umount", "--lazy", dir)
	r.daemon(flags, args...)
	r.await(func() { expect(len(must(os.ReadDir(dir))) > 0, "%s mounted nothing", args[0]) })
	return dir
}

// export serves dir's parent by a protocol, and returns its URL on the near side of a link.
func (r *run) export(dir, protocol string, flags ...string) string {
	address := loopback() + ":8333"
	r.daemon("--local-links --etag-hash= --read-only --dir-cache-time 24h",
		append([]string{"rclone", "serve", protocol, filepath.Dir(dir), "--addr", address}, flags...)...)
	r.awaitPort(address)
	return "http://" + r.link(address).Addr()
}

// rclone reads by WebDAV. From an S3 server that keeps no MD5 sums, it would spend a
// second round trip on each file.
type rclone struct {
	*run
	url, flags string
}

// rcloneFlags has the best for many files, and the best for one large one.
var rcloneFlags = map[string]string{
	"rclone":        "--vfs-cache-mode full --vfs-read-chunk-streams 16 --vfs-read-ahead 256M",
	"rclone-stream": "--vfs-cache-mode off --vfs-read-chunk-streams 32",
}

func (c *rclone) mount() string {
	dir := c.newDir()
	return c.fuse(dir, `--read-only --vfs-links --vfs-fast-fingerprint --dir-cache-time 24h
		--attr-timeout 24h --no-checksum --checkers 64 --transfers 64 --webdav-pacer-min-sleep 0
		--vfs-read-chunk-size 4M `+c.flags,
		"rclone", "mount", ":webdav:", dir, "--webdav-url", c.url, "--cache-dir", c.newDir())
}

// warm does nothing, since rclone has no such command.
func (*rclone) warm() {}

// seaweed has all its servers on the near side, with the bucket as a remote mount.
type seaweed struct {
	*run
	host string
}

func (r *run) seaweed(dir string) *seaweed {
	s := &seaweed{r, loopback()}
	endpoint := r.export(dir, "s3", "--auth-key=bench,bench")
	r.daemon("-filer -master.telemetry=false -master.volumeSizeLimitMB=1024 -volume.max=64",
		"weed", "server", "-ip="+s.host, "-ip.bind="+s.host, "-dir="+r.newDir())
	r.awaitPort(s.host + ":18888")
	// The first write would otherwise wait some seconds for volumes.
	r.await(func() {
		reply, err := http.Get("http://" + s.host + ":9333/dir/assign")
		check(err)
		defer reply.Body.Close()
		expect(reply.StatusCode == http.StatusOK, "weed has no volume: %s", reply.Status)
	})
	s.shell("remote.configure -name=far -type=s3 -s3.access_key=bench -s3.secret_key=bench -s3.region=us-east-1 -s3.endpoint=" + endpoint)
	s.shell("remote.mount -dir=/far -remote=far/" + filepath.Base(dir))
	return s
}

func (s *seaweed) shell(line string) {
	cmd := command(s.ctx, []string{"weed", "shell", "-master=" + s.host + ":9333", "-filer=" + s.host + ":8888"})
	cmd.Stdin = strings.NewReader(line + "\n")
	outputOf(cmd)
}

func (s *seaweed) mount() string {
	dir := s.newDir()
	return s.fuse(dir, "-filer.path=/far -readOnly -cacheCapacityMB=1024 -cacheMetaTtlSec=3600 -cacheSymlink",
		"weed", "mount", "-filer="+s.host+":8888", "-dir="+dir, "-cacheDir="+s.newDir(), "-localSocket="+s.newDir()+"/socket")
}

func (s *seaweed) warm() { s.shell("remote.cache -dir=/far -concurrent=200") }

// rsync keeps a copy, which shows nothing until it is warmed.
type rsync struct {
	*run
	url, target string
}

func (r *run) rsync(dir string) *rsync {
	host, config := loopback(), r.path("rsyncd.conf")
	check(os.WriteFile(config, []byte("[tree]\nuid = 0\npath = "+dir+"\n"), 0o600))
	r.daemon("--daemon --no-detach --port=8730", "rsync", "--address="+host, "--config="+config)
	r.awaitPort(host + ":8730")
	return &rsync{r, "rsync://" + r.link(host+":8730").Addr() + "/tree/", r.newDir()}
}

func (c *rsync) mount() string { return c.target }

func (c *rsync) warm() {
	c.output("rsync", "-aW", "--delete", "--compress", "--compress-choice=zstd", "--compress-level=1", c.url, c.target)
}
