package source_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

func TestADirectorySourceGoesOnAfterLosingItsState(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell := func(script string) string {
		out, err := exec.Command("sh", "-ec", "cd $0; "+script, dir).CombinedOutput()
		require.NoError(t, err, "%s", out)
		return string(out)
	}
	publish := func(name string) {
		shell("echo " + name + " >data/changing; sleep 0.02; cp -a data copies/.new; mv copies/.new copies/" + name)
	}
	// Numbers that are carried from copy to copy differ from those of a first walk.
	shell("mkdir data copies holds; echo same >data/same; touch data/a data/b data/c")
	publish("1")
	// Like `zfs hold`, the command fails on a snapshot that is held.
	command := func(verb string) []string { return []string{"sh", "-c", verb + " " + dir + `/holds/"${0##*/}"`} }
	a := &ashford{t: t, Lab: labtest.Up(t, lab.Options{
		Directory: &config.Directory{Follow: dir + "/copies/*", Hold: command("mkdir"), Release: command("rmdir")},
		Catalogs:  1, Stores: 1, Interval: config.Duration(time.Hour),
	})}
	open := func(pin string) *client.FS {
		view, err := client.Open(t.Context(), a.WorkerConfig(0), client.Options{Pin: pin, ReadTimeout: hang})
		require.NoError(t, err)
		t.Cleanup(func() { view.Close() })
		return view
	}
	reads := func(view *client.FS, name, want string) {
		t.Helper()
		got, err := view.ReadFile(name)
		require.NoError(t, err)
		require.Equal(t, want+"\n", string(got))
	}
	advance := func(name string) *client.FS {
		publish(name)
		a.Run(lab.Source, "snapshot", "--wait")
		return open(name)
	}
	first := open("1")
	reads(first, "same", "same")
	shell("rm data/a data/b data/c; touch data/z")
	second := advance("2")
	old := t.TempDir()
	require.NoError(t, a.Pause(lab.Source))
	require.NoError(t, os.CopyFS(old, os.DirFS(a.Data(lab.Source))))
	require.NoError(t, a.Resume(lab.Source))

	// Alone, the source adopts and scans a copy that the destination has never seen.
	a.link(lab.LinkCut)
	require.NoError(t, a.Wipe(lab.Source))
	publish("3")
	require.NoError(t, a.Start(t.Context(), lab.Source))
	a.Run(lab.Source, "snapshot")
	a.link(lab.LinkHeal)
	reads(first, "changing", "1")
	third := advance("4")
	fourth := advance("5")

	require.NoError(t, a.Wipe(lab.Source))
	require.NoError(t, os.CopyFS(a.Data(lab.Source), os.DirFS(old)))
	require.NoError(t, a.Start(t.Context(), lab.Source))
	reads(third, "changing", "4")

	a.restart(a.Wipe, lab.Source)
	reads(second, "changing", "2")
	reads(fourth, "changing", "5")
	last := advance("6")
	reads(last, "changing", "6")
	require.Zero(t, a.report().FilesScanned)
	require.Empty(t, a.report().Problems)
	a.holds() // releases what is due
	require.Equal(t, []string{"1", "2", "4", "5", "6"}, strings.Fields(shell("ls holds")))
	a.link(lab.LinkCut)
	reads(last, "same", "same")

	a.link(lab.LinkHeal)
	seventh := advance("7")
	shell("echo 8 >copies/7/changing; mkdir copies/8")
	_, err := seventh.ReadFile("changing")
	require.Error(t, err)
	a.Run(lab.Source, "snapshot")
	problems := fmt.Sprint(a.report().Problems)
	require.Contains(t, problems, "changing")
	require.Contains(t, problems, "half made")
}
