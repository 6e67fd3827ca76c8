package slurm

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"

	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

// submission is the pin that a job asks for, before its first step has tied it to one.
type submission struct {
	name string // empty for the job's own pin
	// unknown means that it may be any pin that the job's user can join.
	unknown bool
}

// submissions remembers what each job was submitted with, by the name of its own pin.
type submissions map[string]submission

// wanted returns the ids of the pins that the jobs ask for, and of those that they may.
func (known submissions) wanted(ctx context.Context, stateDir string, jobs map[string]queued, pins []*pb.Pin) (named, mayWant map[string]bool) {
	maps.DeleteFunc(known, func(own string, _ submission) bool { _, waiting := jobs[own]; return !waiting })
	if len(pins) == 0 {
		return nil, nil
	}
	type asker struct {
		uid  uint32
		name string
	}
	byName, mayWantAny := map[string]map[asker]bool{}, map[uint32]bool{}
	for own, job := range jobs {
		w, read := known[own]
		if !read {
			w = readSubmission(ctx, stateDir, job)
			known[own] = w
		}
		if _, plain := pb.SplitName(w.name, job.uid); w.unknown {
			mayWantAny[job.uid] = true
		} else if byName[plain] == nil {
			byName[plain] = map[asker]bool{{job.uid, w.name}: true}
		} else {
			byName[plain][asker{job.uid, w.name}] = true
		}
	}
	named, mayWant = map[string]bool{}, map[string]bool{}
	for _, pin := range pins {
		if pin.Name == "" {
			continue
		}
		owner := pin.Owner.GetUid()
		mayWant[pin.Id] = mayWantAny[owner] || pin.Shared() && len(mayWantAny) > 0
		for a := range byName[pin.Name] {
			named[pin.Id] = named[pin.Id] || pin.IsNamed(a.name, a.uid) && (a.uid == owner || a.uid == 0 || pin.Shared())
		}
	}
	return named, mayWant
}

// readEnvironment reads the plug-in's variables of a batch job from the controller's state, since no
// command shows them. The file is a count of four bytes, then settings that each end with a NUL.
// The map is nil until the file has been written.
func readEnvironment(stateDir string, job uint64) map[string]string {
	text, _ := os.ReadFile(filepath.Join(stateDir, fmt.Sprintf("hash.%d/job.%d/environment", job%10, job)))
	if !bytes.HasSuffix(text, []byte{0}) {
		return nil
	}
	env := map[string]string{}
	for setting := range bytes.SplitSeq(text[min(4, len(text)):], []byte{0}) {
		if name, value, _ := bytes.Cut(setting, []byte("=")); bytes.HasPrefix(name, []byte("SLURM_FARSNAP_")) {
			env[string(name)] = string(value)
		}
	}
	return env
}

func submissionOf(env map[string]string) submission {
	name := env[pinVariable]
	resolved, err := lease.ResolveName(name[:min(len(name), maxNameBytes)])
	return submission{name: resolved, unknown: err != nil} // The nodes may know a user whom the controller doesn't.
}

// readSubmission goes by a variable that the plug-in always sets. But `sbatch --export-file` drops it, and
// `salloc` and `srun` leave no file. Without that variable, a pin's name there may be an earlier job's.
func readSubmission(ctx context.Context, stateDir string, job queued) submission {
	if env := readEnvironment(stateDir, job.leader); env[seenVariable] != "" {
		return submissionOf(env)
	}
	// A scrontab entry is always queued, and can name no pin.
	cron, _ := isCron(ctx, fmt.Sprint(job.leader))
	return submission{unknown: !cron}
}

// maxNameBytes is more than any pin's full name has.
const maxNameBytes = 512
