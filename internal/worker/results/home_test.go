package results

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
)

func TestTheManualsLineSendsResultsHome(t *testing.T) {
	testenv.NeedPrograms(t, "rsync")
	page, err := os.ReadFile("../../../docs/results.md")
	require.NoError(t, err)
	line := strings.NewReplacer("/scratch/ada/vision", "dir", "ashford:/tank/data/projects/vision/out", "tree/new/out").
		Replace(regexp.MustCompile(`(?m)^rsync .*`).FindString(string(page)))
	top := t.TempDir()
	sh := func(script string) string {
		cmd := exec.CommandContext(t.Context(), "sh", "-ec", "umask 022; "+script)
		cmd.Dir = top
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	const list = `cd tree/new/out; find . -mindepth 1 \( -type f -printf '%P %m %n ' -exec cat {} \; \) -o -printf '%P %m %l\n' | LC_ALL=C sort`

	sh(`mkdir -p tree other dir/shared; cd dir; echo 1 >model; echo 1 >edited; echo 1 >secret; chmod 600 secret; ln secret twin; ln -s model latest
		touch -d 2001-01-01 model edited`)
	sh(line)
	sh(`cd tree/new/out; echo source >edited; chmod 775 shared; echo source >only; ln -s ../../../other linked`)
	sh(`cd dir; echo 2 >model; rm twin; mkdir linked; echo 2 >linked/file`)
	assert.Contains(t, sh(line), "edited is newer")
	assert.Equal(t, `edited 644 1 source
latest 777 model
linked 755 
linked/file 644 1 2
linked~ 777 ../../../other
model 644 1 2
model~ 644 1 1
only 644 1 source
secret 600 2 1
shared 775 
twin 600 2 1
`, sh(list))
	assert.Empty(t, sh("ls other"))
}
