package agent

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/lab/loopdisk"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/local"
)

// jobWithImage runs a command in a namespace where "disk" shows the image "own.img", and then waits there.
func jobWithImage(t *testing.T, command string) *use {
	dir := t.TempDir()
	testenv.NeedRoot(t)
	require.NoError(t, loopdisk.Run("mkfs.ext4", "-q", dir+"/own.img", "4M"))
	job := exec.Command("unshare", "-m", "sh", "-c", "mkdir disk empty over && mount -o loop,ro own.img disk && "+command+" && (echo ready; cat); true")
	job.Dir = dir
	in, err := job.StdinPipe()
	require.NoError(t, err)
	out, err := job.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, job.Start())
	t.Cleanup(func() { in.Close(); _ = job.Wait() })
	require.True(t, bufio.NewScanner(out).Scan(), command)
	return &use{Process: local.Process{PID: job.Process.Pid}, Path: []byte(dir)}
}

func TestAJobsLoopDeviceIsFoundWithoutItsMount(t *testing.T) {
	for command, want := range map[string]bool{
		"true":                          true,
		"umount disk":                   false,
		"cd disk && umount -l ../disk":  true,
		"exec 3<disk && umount -l disk": true,
		"exec 3<$(findmnt -no SOURCE disk) && umount disk": true,
	} {
		u := jobWithImage(t, command)
		devices, _ := loopDevicesOf(local.Descendants(u.Process.PID))
		found := false
		for _, device := range devices {
			found = found || strings.HasPrefix(device.read("loop/backing_file"), filepath.Join(string(u.Path), "own.img"))
		}
		assert.Equal(t, want, found, command)
	}
}

func TestAJobWhoseOverlayMayHideALoopDeviceIsNotSpared(t *testing.T) {
	hider, blamed := jobWithImage(t, "mount -t overlay -o lowerdir=empty:disk overlay over && umount disk"), &use{Process: local.Process{PID: -1}}
	m := &mounted{record: record{Uses: []*use{blamed, hider}}, blamed: map[loopDevice]blame{busyDevice(t): {attachment: "7", use: blamed}}}
	assert.Equal(t, []*use{hider}, (&agent{}).suspects(m, fusefs.Failure{}))
}

func TestAnOverlayThatNoTableShowsMayHideALoopDevice(t *testing.T) {
	const overlay = "mount -t overlay -o lowerdir=empty:disk overlay over && "
	for command, want := range map[string]bool{
		"true":                               false,
		"exec 3</proc/self/ns/mnt 4<own.img": false,
		overlay + "exec 3<over && umount -l over": true,
		overlay + "cd over && umount -l ../over":  true,
	} {
		_, mayHide := loopDevicesOf(local.Descendants(jobWithImage(t, command).Process.PID))
		assert.Equal(t, want, mayHide, command)
	}
}

func TestAnImageUnderAnotherNameIsKnownByItsSize(t *testing.T) {
	for _, c := range []struct {
		file, sectors, offset, limit string
		may                          bool
	}{
		{"/container.img", "8", "0", "0", true},
		{"/container.img", "6", "1024", "0", true},
		{"/container.img", "2", "1024", "1024", false},
		{"/container.img", "7", "0", "0", false},
		{"/container.img", "9", "0", "4608", false},
		{"/at/other.img", "8", "0", "0", false},
	} {
		device := t.TempDir()
		require.NoError(t, os.CopyFS(device, fstest.MapFS{
			"loop/backing_file": {Data: []byte(c.file)}, "size": {Data: []byte(c.sectors)}, "loop/offset": {Data: []byte(c.offset)}, "loop/sizelimit": {Data: []byte(c.limit)},
		}))
		assert.Equal(t, c.may, loopDevice(device).mayHave(fusefs.Failure{File: `"env.sqsh"`, OnlyName: true, Size: 4100}, "/at"), c)
	}
}

func TestALoopDeviceIsSuspectedOnlyWhileItMayWaitForTheFile(t *testing.T) {
	for _, c := range []struct {
		file, inflight, counted string
		onlyName, suspected     bool
	}{
		{"/at/env.sqsh", "  1   0", "1", true, true},
		{"/at/env.sqsh", "  0   0", "1", true, false},
		{"/at/env.sqsh", "  0   0", "0", true, true},
		{"/container/env.sqsh", "  1   0", "1", true, true},
		{"/at/env.sqsh (deleted)", "  1   0", "1", true, true},
		{"/at/other.sqsh (deleted)", "  1   0", "1", true, false},
		{"/at/other.sqsh", "  1   0", "1", true, false},
		{"/at/link.sqsh", "  1   0", "1", false, true},
		{"/local/other.sqsh", "  1   0", "1", false, false},
	} {
		device := t.TempDir()
		require.NoError(t, os.CopyFS(device, fstest.MapFS{
			"loop/backing_file": {Data: []byte(c.file + "\n")}, "inflight": {Data: []byte(c.inflight + "\n")}, "queue/iostats": {Data: []byte(c.counted + "\n")},
		}))
		assert.Equal(t, c.suspected, loopDevice(device).mayWaitFor(fusefs.Failure{File: `"env.sqsh"`, OnlyName: c.onlyName}, "/at"), c)
	}
}

// busyDevice has a request, and the attachment "7".
func busyDevice(t *testing.T) loopDevice {
	device := t.TempDir()
	require.NoError(t, os.CopyFS(device, fstest.MapFS{"diskseq": {Data: []byte("7\n")}, "inflight": {Data: []byte("1 0")}, "queue/iostats": {Data: []byte("1")}}))
	return loopDevice(device)
}

func TestTheLastReadsOfAnEndedJobsLoopDeviceFailNoOtherJob(t *testing.T) {
	device := busyDevice(t)
	readers := []int{os.Getpid()}
	suspects := func(attachment string) []*use {
		m := &mounted{record: record{Uses: []*use{{Process: local.Process{PID: -1}}}}, blamed: map[loopDevice]blame{device: {attachment: attachment, processes: readers}}}
		return (&agent{}).suspects(m, fusefs.Failure{})
	}
	assert.Empty(t, suspects("7"))
	assert.Len(t, suspects("6"), 1, "it is now another's")
	readers[0] = -1
	assert.Len(t, suspects("7"), 1, "its job is gone, so another that shares it is reading")
	readers[0] = os.Getpid()
	require.NoError(t, os.WriteFile(string(device)+"/inflight", []byte("0 0"), 0o600))
	assert.Len(t, suspects("7"), 1)
}
