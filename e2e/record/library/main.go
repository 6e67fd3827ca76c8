// Library is the recorder's job that reads through the Go client. It prints the same events as the other jobs.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path"
	"sync"
	"time"

	"farsnap/client"
)

// These are as in the recorder.
const chunk, hugeFile, hugeStride = 64 << 10, 32 << 20, 17 << 20

type event struct {
	Kind, Err, Path, UUID string `json:",omitempty"`
	Start, End, Number    int64
	First, Count          int
	Sums                  []uint32
	Entries               map[string]string
}

var printing sync.Mutex

func (e *event) say(err error) {
	switch e.End = time.Now().UnixMilli(); {
	case errors.Is(err, client.ErrStale):
		e.Err = "stale file handle"
	case errors.Is(err, client.ErrGone):
		e.Err = "input/output error"
	case err != nil:
		e.Err = err.Error()
	}
	printing.Lock()
	defer printing.Unlock()
	if err := json.NewEncoder(os.Stdout).Encode(e); err != nil {
		log.Fatal(err)
	}
}

func main() {
	options := client.Options{CacheSize: 32 << 20}
	flag.StringVar(&options.Pin, "pin", "", "to join")
	flag.BoolVar(&options.LookAhead, "look-ahead", false, "as for a mount")
	seed := flag.Uint64("seed", 0, "of the choices")
	calls := flag.Int("calls", 1, "by each of four readers")
	pause := flag.Duration("pause", 0, "between those")
	flag.Parse()
	tree, err := client.Open(context.Background(), os.Getenv("FARSNAP_CONFIG"), options)
	if err != nil {
		log.Fatal(err)
	}
	defer tree.Close()
	(&event{Kind: "opened", Number: int64(tree.Snapshot().Number), UUID: tree.Snapshot().UUID.String()}).say(nil)
	var readers sync.WaitGroup
	for i := range uint64(4) {
		rng := rand.New(rand.NewPCG(*seed, i/2)) // Two at a time want the same.
		readers.Go(func() {
			for range *calls {
				time.Sleep(*pause)
				descend(tree, ".", rng)
			}
		})
	}
	readers.Wait()
}

func descend(tree *client.FS, dir string, rng *rand.Rand) {
	e := event{Kind: "list", Start: time.Now().UnixMilli(), Path: dir, Entries: map[string]string{}}
	entries, err := tree.ReadDir(dir)
	for _, entry := range entries {
		if err == nil {
			e.Entries[entry.Name()], err = describe(tree, path.Join(dir, entry.Name()))
		}
	}
	if e.say(err); len(entries) == 0 {
		return
	}
	if next := entries[rng.IntN(len(entries))]; next.IsDir() {
		descend(tree, path.Join(dir, next.Name()), rng)
	} else if next.Type().IsRegular() {
		e := event{Kind: "read", Start: time.Now().UnixMilli(), Path: path.Join(dir, next.Name()), First: rng.IntN(2) * rng.IntN(24), Count: 1 + rng.IntN(40)}
		e.say(read(tree, &e))
	}
}

func describe(tree *client.FS, name string) (string, error) {
	info, err := tree.Lstat(name)
	if err != nil {
		return "", err
	}
	attr, tag := info.Sys().(*client.Attr), ""
	text := fmt.Sprint(info.Mode(), " ", attr.UID, ":", attr.GID, " ", info.ModTime().UnixNano())
	if info.Mode()&fs.ModeSymlink != 0 {
		target, err := tree.ReadLink(name)
		return text + " -> " + target, err
	} else if !info.IsDir() {
		text += fmt.Sprint(" size=", info.Size(), " links=", attr.Nlink)
	}
	for _, x := range attr.Xattrs {
		if text += fmt.Sprintf(" %s=%x", x.Name, crc32.ChecksumIEEE([]byte(x.Value))); x.Name == "user.tag" {
			tag = " tag=" + x.Value
		}
	}
	return text + tag, nil
}

func read(tree *client.FS, e *event) error {
	f, err := tree.Open(e.Path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	stride, buffer := int64(chunk), make([]byte, chunk)
	if err == nil && info.Size() > hugeFile {
		stride = hugeStride
	}
	for i := e.First; i < e.First+e.Count && err == nil; i++ {
		var n int
		if n, err = f.(io.ReaderAt).ReadAt(buffer, int64(i)*stride); n > 0 && (err == nil || errors.Is(err, io.EOF)) {
			e.Sums = append(e.Sums, crc32.ChecksumIEEE(buffer[:n]))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
