package agent_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARecordHasExactlyWhatItsJobRead(t *testing.T) {
	odd := []string{"line\nbreak", "return\r", " spaces ", `"quoted"`, `$'a\nb'`, "\xff\xfebytes", "\ufeffmark", "*", "{a,b}", `back\slash`, "it's", "-", "é"}
	r := newRig(t, func(top string) {
		for _, name := range odd {
			write(t, top+"/"+name, 0o644, root, []byte("x"))
		}
		for _, name := range []string{"early", "late", "others", "looked-at"} {
			write(t, mkdir(t, top+"/.env/lib", 0o755, root)+"/"+name, 0o644, root, noise(1, 1000))
		}
		require.NoError(t, os.Link(top+"/.env/lib/late", mkdir(t, top+"/.closed", 0o700, root)+"/secret"))
	})
	home, at := emptyDir(t, alice), emptyDir(t, root)
	run := func(script string, flags ...string) *background {
		return start(t, r.farsnap(alice, append(append([]string{"run", "--at", at}, flags...), "sh", "-c", "cd $FARSNAP_ROOT; "+script)...))
	}
	gate := "; until [ -e " + home + "/go ]; do sleep 0.05; done; "

	// Another job on the pin has put two files in the kernel, and the agent restarts between two reads.
	other := run("cat lib/early lib/others >/dev/null; touch "+home+"/other"+gate, "--pin", "p", "--subtree", ".env")
	awaitFile(t, home+"/other")
	write(t, home+"/list", 0o600, alice, []byte(strings.Repeat("an older and longer list\n", 9)))
	job := run("cat lib/early >/dev/null; test -s lib/looked-at; exec 3<lib/late; touch "+home+"/job"+gate+"cat <&3 >/dev/null; exit 7", "--pin", "p", "--record", home+"/list")
	awaitFile(t, home+"/job")
	r.restart(t)
	write(t, home+"/go", 0o644, alice, nil)
	require.Equal(t, 7, job.wait(t), "%s", &job.output)
	require.Zero(t, other.wait(t))
	list, err := os.ReadFile(home + "/list")
	require.NoError(t, err)
	assert.Equal(t, ".env/lib/early\n.env/lib/late\n", string(list))

	job = run("cat ./* >/dev/null", "--record", home+"/odd")
	require.Zero(t, job.wait(t), "%s", &job.output)
	var warmed struct{ Files, Bytes int }
	warm := r.farsnap(alice, "warm", "--json", "--from", home+"/odd")
	warm.Env = append(warm.Environ(), "TMPDIR="+home)
	require.NoError(t, json.Unmarshal([]byte(ok(t, warm)), &warmed))
	assert.Equal(t, struct{ Files, Bytes int }{len(odd), len(odd)}, warmed)

	refused(t, r.farsnap(alice, "run", "--at", at, "--record", at+"/list", "touch", home+"/ran"), "give a file that you can write")
	assert.NoFileExists(t, home+"/ran")
}

func TestARecordHasTheNamesThatItsJobUsed(t *testing.T) {
	r := newRig(t, func(top string) {
		write(t, mkdir(t, top+"/today", 0o755, root)+"/a", 0o644, root, []byte("x"))
		for _, name := range []string{top + "/today/b", top + "/today/c", mkdir(t, top+"/yesterday", 0o755, root) + "/b"} {
			require.NoError(t, os.Link(top+"/today/a", name))
		}
	})
	list := emptyDir(t, alice) + "/list"
	ok(t, r.farsnap(alice, "run", "--at", emptyDir(t, root), "--record", list, "sh", "-c", "cd $FARSNAP_ROOT; ls today yesterday; cat today/b today/c"))
	got, err := os.ReadFile(list)
	require.NoError(t, err)
	assert.Equal(t, "today/b\ntoday/c\n", string(got))
}
