package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"farsnap/internal/lab"
	"farsnap/internal/lab/synthetic"
)

// site is a farsnap lab. Its stores share a disk, so they keep one copy.
type site struct {
	*run
	cluster   *lab.Cluster
	model     *synthetic.Model // nil unless the source is synthetic
	lookAhead bool
	mounts    int
}

func (r *run) up(source string, flags ...string) *site {
	dir := r.newDir()
	r.laterRun(*program, "lab", "down", dir)
	r.output(append([]string{*program, "lab", "up", dir, "--source", source, "--copies=1", "--interval=1000h"}, flags...)...)
	return &site{run: r, cluster: must(lab.Open(dir))}
}

// upSynthetic starts a lab on a namespace with a new seed.
func (r *run) upSynthetic(files string, flags ...string) *site {
	spec := synthetic.Spec{Files: must(lab.ParseCount(files)), Seed: 1 + uint64(rand.Uint32())}
	fmt.Fprintln(os.Stderr, r.name, "has seed", spec.Seed)
	s := r.up("synthetic:"+files, append(flags, fmt.Sprint("--seed=", spec.Seed))...)
	s.model = must(synthetic.New(spec))
	return s
}

// job mounts a new pin, job-N, on the next worker in turn.
func (s *site) job() (dir string, snapshot uuid.UUID) {
	dir = s.newDir()
	var reply struct{ Snapshot struct{ UUID uuid.UUID } }
	check(json.Unmarshal(s.output(*program, "mount", dir, "--json", fmt.Sprint("--pin=job-", s.mounts),
		fmt.Sprint("--look-ahead=", s.lookAhead), "--config", s.cluster.WorkerConfig(s.mounts%s.cluster.Options.Workers)), &reply))
	s.mounts++
	return dir, reply.Snapshot.UUID
}

func (s *site) mount() string {
	dir, _ := s.job()
	return dir
}

func (s *site) warm() { s.output(*program, "warm", "/", "--config", s.cluster.WorkerConfig(0)) }

func (s *site) atSource(args ...string) {
	s.output(append([]string{*program, "--config", s.cluster.SourceConfig()}, args...)...)
}

// cost returns the time that fn takes, and the bytes that reach the destination meanwhile.
func (s *site) cost(fn func()) (elapsed, bytes float64) {
	before := s.received()
	return seconds(fn), s.received() - before
}

func (s *site) received() float64 {
	return float64(must(s.cluster.Link(s.ctx, lab.LinkStats)).BytesToDestination)
}

// streamRoles are the kinds of process that a cold stream passes through.
var streamRoles = [...]string{lab.Source, lab.Link, "store", "worker"}

// cpu returns the seconds that each of streamRoles has used.
func (s *site) cpu() (seconds [len(streamRoles)]float64) {
	for _, name := range must(s.cluster.Names(lab.All)) {
		if i := slices.Index(streamRoles[:], lab.KindOf(name)); i >= 0 {
			seconds[i] += cpuOf(s.cluster.PID(name))
		}
	}
	return seconds
}

// peakMiB returns the most resident memory that a process has had.
func (s *site) peakMiB(name string) float64 {
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", s.cluster.PID(name))))), "VmHWM:")
	return must(strconv.ParseFloat(strings.Fields(rest)[0], 64)) / 1024
}
