package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// task is what a job does in its view. Jobs are processes of their own, since their calls may hang.
type task struct {
	Root   string
	Seed   uint64
	Calls  int           // random ones
	Pause  time.Duration // between those
	Whole  bool          // list and read everything
	Pieces []event       // to read again
}

// job prints an event for each call.
func job(file string) {
	var t task
	text, err := os.ReadFile(file)
	must(errors.Join(err, json.Unmarshal(text, &t)))
	out := json.NewEncoder(os.Stdout)
	say := func(e event) event { must(out.Encode(e)); return e }
	number, _ := strconv.ParseInt(os.Getenv("FARSNAP_SNAPSHOT"), 10, 64)
	say(event{Kind: "opened", End: now(), Number: number, UUID: os.Getenv("FARSNAP_SNAPSHOT_UUID")})
	for _, p := range t.Pieces {
		say(read(t.Root, p.Path, p.First, p.Count))
	}
	if t.Whole {
		walk(t.Root, ".", say)
	}
	rng, seen := rand.New(rand.NewPCG(t.Seed, 0)), map[string]event{}
	for range t.Calls {
		time.Sleep(t.Pause)
		for dir := "."; ; {
			if _, ok := seen[dir]; !ok || rng.IntN(10) == 0 {
				seen[dir] = say(list(t.Root, dir))
			}
			names := slices.Sorted(maps.Keys(seen[dir].Entries))
			if len(names) == 0 {
				break
			}
			name := names[int(rng.Float64()*rng.Float64()*float64(len(names)))] // Early names are popular.
			attributes := seen[dir].Entries[name]
			if dir = filepath.Join(dir, name); attributes[0] == '-' {
				say(read(t.Root, dir, rng.IntN(2)*rng.IntN(24), 1+rng.IntN(12)))
			}
			if attributes[0] != 'd' {
				break
			}
		}
	}
}

func walk(root, dir string, say func(event) event) {
	for name, attributes := range say(list(root, dir)).Entries {
		switch path := filepath.Join(dir, name); attributes[0] {
		case 'd':
			walk(root, path, say)
		case '-':
			say(read(root, path, 0, 1<<20))
		}
	}
}

func list(root, dir string) event {
	e := event{Kind: "list", Start: now(), Path: dir, Entries: map[string]string{}}
	entries, err := os.ReadDir(filepath.Join(root, dir))
	for _, entry := range entries {
		if _, twice := e.Entries[entry.Name()]; twice {
			e.Entries[entry.Name()] = "? listed twice"
		} else if err == nil {
			e.Entries[entry.Name()], err = describe(filepath.Join(root, dir, entry.Name()))
		}
	}
	if err != nil {
		e.Entries = nil
	}
	return e.ended(err)
}

func describe(path string) (string, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return "", err
	}
	stat := info.Sys().(*syscall.Stat_t)
	text := fmt.Sprint(info.Mode(), " ", stat.Uid, ":", stat.Gid, " ", info.ModTime().UnixNano())
	if info.Mode()&fs.ModeSymlink != 0 {
		target, err := os.Readlink(path)
		return text + " -> " + target, err
	} else if !info.IsDir() {
		text += fmt.Sprint(" size=", info.Size(), " links=", stat.Nlink)
	}
	value := make([]byte, 64)
	n, err := unix.Getxattr(path, "user.tag", value)
	if errors.Is(err, unix.ENODATA) {
		return text, nil
	}
	return text + " tag=" + string(value[:max(n, 0)]), err
}

// read returns the sums of the chunks that it got, also of those before an error.
func read(root, path string, first, count int) event {
	e := event{Kind: "read", Start: now(), Path: path, First: first, Count: count}
	f, err := os.Open(filepath.Join(root, path))
	if err != nil {
		return e.ended(err)
	}
	defer f.Close()
	buffer := make([]byte, chunk)
	for i := first; i < first+count && err == nil; i++ {
		var n int
		if n, err = f.ReadAt(buffer, int64(i)*chunk); errors.Is(err, io.EOF) || err == nil {
			if n > 0 {
				e.Sums = append(e.Sums, sum(buffer[:n]))
			}
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return e.ended(err)
}

// generationOf reads the link that every top directory has.
func generationOf(listing map[string]string) int64 {
	_, target, _ := strings.Cut(listing[generationLink], " -> ")
	n, _ := strconv.ParseInt(target, 10, 64)
	return n
}
