package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// The room is space that is set aside for the copy, as files that are deleted when it needs their blocks.
//
// They have random bytes, since ZFS and NFS reserve nothing for fallocate, and may compress. They rise in
// size, since btrfs frees only whole extents, and keeps small and large ones in separate chunks.
const (
	// RoomName is the directory of those files.
	RoomName = ".farsnap-room"
	// Slack is the part of the room that is for the small state files beside the copy.
	Slack = 512 << 10
)

func pieceSize(i int) int64 { return 32 << 10 << min(i/4, 11) }

func pieceName(i int) string { return fmt.Sprintf("%08d", i) }

// sizeOf adds up the files in dir whose names start so. One that can't be seen counts as absent.
func sizeOf(dir, start string) (bytes int64) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); strings.HasPrefix(entry.Name(), start) && err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// Room returns the bytes that are set aside in dir.
func Room(dir string) int64 { return sizeOf(filepath.Join(dir, RoomName), "") }

// Footprint returns the bytes that the copy in dir and its room take together.
func Footprint(dir string) int64 { return Room(dir) + sizeOf(dir, prefix+"-") }

// SetAside grows or shrinks the room until the Footprint is that. After an error, it keeps what it has got.
func SetAside(ctx context.Context, dir string, footprint int64) error {
	room := filepath.Join(dir, RoomName)
	if err := os.MkdirAll(room, 0o700); err != nil {
		return err
	}
	var sizes []int64
	for left := footprint - sizeOf(dir, prefix+"-"); left > 0; left -= sizes[len(sizes)-1] {
		sizes = append(sizes, min(pieceSize(len(sizes)), left))
	}
	entries, err := os.ReadDir(room)
	for _, entry := range entries {
		if entry.Name() >= pieceName(len(sizes)) {
			err = cmp.Or(err, os.RemoveAll(filepath.Join(room, entry.Name())))
		}
	}
	for i := 0; i < len(sizes) && err == nil; i++ {
		err = cmp.Or(resize(filepath.Join(room, pieceName(i)), sizes[i]), ctx.Err())
	}
	return err
}

func resize(path string, size int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	has, err := f.Seek(0, io.SeekEnd)
	if err == nil && has > size {
		err = f.Truncate(size)
	} else if err == nil && has < size {
		_, err = io.CopyN(f, rand.Reader, size-has)
	}
	return errors.Join(err, f.Close())
}

// spend gives the file system at least that many bytes of the room, or all of it, in its smallest pieces.
func spend(dir string, bytes int64) error {
	room, err := os.Open(filepath.Join(dir, RoomName))
	if err != nil {
		return err
	}
	defer room.Close()
	entries, err := os.ReadDir(room.Name())
	for _, entry := range entries {
		if info, gone := entry.Info(); gone == nil && bytes > 0 {
			bytes -= info.Size()
			err = cmp.Or(err, os.RemoveAll(filepath.Join(room.Name(), entry.Name())))
		}
	}
	return cmp.Or(err, unix.Syncfs(int(room.Fd()))) // Blocks can be used again only once their freeing is committed.
}

// WithRoom runs write, which saves a file in dir. While the disk is full, that gets more and more of the room.
func WithRoom(dir string, write func() error) error {
	for bytes := pieceSize(0); ; bytes *= 2 {
		err := write()
		if full := errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT); !full || Room(dir) == 0 || spend(dir, bytes) != nil {
			return err
		}
	}
}
