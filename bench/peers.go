package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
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
		s := r.up("directory:"+filepath.Dir(dir)+"/*", "--workers=5")
		s.lookAhead = name == "look-ahead"
		return s
	case "rclone":
		return &rclone{run: r, endpoint: r.s3(dir), bucket: filepath.Base(dir)}
	case "seaweedfs":
		return r.seaweed(dir)
	case "rsync":
		return r.rsync(dir)
	}
	panic(failure{fmt.Errorf("no system is called %q; name local, farsnap, look-ahead, rclone, seaweedfs or rsync", name)})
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

// s3 serves dir as a bucket, and returns its URL on the near side of a link.
func (r *run) s3(dir string) string {
	address := loopback() + ":8333"
	r.daemon("--auth-key bench,bench --local-links --etag-hash= --read-only --dir-cache-time 24h",
		"rclone", "serve", "s3", filepath.Dir(dir), "--addr", address)
	r.awaitPort(address)
	return "http://" + r.link(address).Addr()
}

type rclone struct {
	*run
	endpoint, bucket string
}

func (c *rclone) mount() string {
	dir := c.newDir()
	return c.fuse(dir, `--s3-provider Rclone --s3-access-key-id bench --s3-secret-access-key bench
		--read-only --vfs-links --vfs-cache-mode full --vfs-fast-fingerprint --dir-cache-time 24h
		--attr-timeout 24h --use-server-modtime --s3-no-head-object --no-checksum --checkers 64
		--transfers 64 --vfs-read-chunk-streams 16 --vfs-read-chunk-size 4M --vfs-read-ahead 256M`,
		"rclone", "mount", ":s3:"+c.bucket, dir, "--s3-endpoint", c.endpoint, "--cache-dir", c.newDir())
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
	endpoint := r.s3(dir)
	r.daemon("-filer -master.telemetry=false -master.volumeSizeLimitMB=1024 -volume.max=64",
		"weed", "server", "-ip="+s.host, "-ip.bind="+s.host, "-dir="+r.newDir())
	r.awaitPort(s.host + ":18888")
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
