package pebbledb

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	probeFile = "room"
	// probeBytes is what an opening may write, beside a new manifest.
	probeBytes = 64 << 10
)

// OpenOrRead is Open for an owner that must serve reads from a full disk. Opening for writes takes
// room. Without that, the database is opened for reading, and is halted from the start.
func OpenOrRead(name, dir string, options *pebble.Options, notify func(error)) (*DB, error) {
	full := CheckRoom(cmp.Or(options.FS, vfs.Default), dir)
	if full == nil {
		return Open(name, dir, options, notify)
	}
	options = options.Clone()
	options.ReadOnly = true
	db, err := Open(name, dir, options, notify)
	if err == nil {
		slog.Warn(name+" is open only for reading until its disk has room", "error", full)
		db.halted.Store(new(fmt.Errorf("%w: %w", ErrHalted, full)))
	}
	return db, err
}

// CheckRoom fails only if dir has a database, and its disk is too full to open that for writes.
// It tries a write, since the free space that a file system reports doesn't say.
func CheckRoom(disk vfs.FS, dir string) error {
	names, _ := disk.List(dir) // Opening reports any other trouble.
	size := int64(-1)
	for _, name := range names {
		if !strings.HasPrefix(name, "MANIFEST-") {
			continue
		} else if info, err := disk.Stat(disk.PathJoin(dir, name)); err == nil {
			size = max(size, info.Size())
		}
	}
	if size < 0 {
		return nil
	}
	return probe(disk, dir, size)
}

// CheckRoomForNew is CheckRoom for a database that is yet to be made below dir.
func CheckRoomForNew(disk vfs.FS, dir string) error { return probe(disk, dir, 0) }

func probe(disk vfs.FS, dir string, manifestBytes int64) error {
	data := make([]byte, manifestBytes+probeBytes)
	_, _ = rand.Read(data) // Zeros may take no room.
	path := disk.PathJoin(dir, probeFile)
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(data)
		err = cmp.Or(err, file.Sync(), file.Close())
		_ = disk.Remove(path) // The next probe replaces it.
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return err
	}
	return nil
}
