// Package mounttable reads the kernel's list of mounts.
//
// The kernel sets no limit on a line of it, and any user who has a mount can make its path as
// long as they like. The mountinfo library refuses the whole table for one line of over
// 64 KiB, so long fields are cut before it sees them.
package mounttable

import (
	"bytes"
	"io"
	"os"
	"runtime"

	"github.com/moby/sys/mountinfo"
)

// maxField keeps a line within the library's limit: only the root, the mount point, the
// source and the options can be long.
const maxField = 16000

// Read returns the mounts of the calling thread's namespace that filter, if any, doesn't skip.
// A path too long for any system call may be cut short.
func Read(filter mountinfo.FilterFunc) ([]*mountinfo.Info, error) {
	runtime.LockOSThread() // The file is good only while its thread lives.
	defer runtime.UnlockOSThread()
	table, err := os.Open("/proc/thread-self/mountinfo")
	if err != nil {
		return nil, err
	}
	defer table.Close()
	return Parse(table, filter)
}

// Parse is Read for a table that is already open.
func Parse(table io.Reader, filter mountinfo.FilterFunc) ([]*mountinfo.Info, error) {
	text, err := io.ReadAll(table)
	if err != nil {
		return nil, err
	}
	var cut bytes.Buffer
	for line := range bytes.Lines(text) {
		fields := bytes.Split(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
		for i, field := range fields {
			fields[i] = field[:min(len(field), maxField)]
		}
		cut.Write(bytes.Join(fields, []byte(" ")))
		cut.WriteByte('\n')
	}
	return mountinfo.GetMountsFromReader(&cut, filter)
}
